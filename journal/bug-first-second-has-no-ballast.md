# A new node had no ballast during its first second

**Found by** the developers, in reruns of [a tester's scenario](bug-restart-beside-an-exhausted-disk.md).

**How it showed.** Another program filled one disk of a new cluster, and a second node was restarted. Most shards then stopped, in 3 of 4 runs, and later in 1 of 6.

**Cause.** `volume.Open` computed the size of the ballast, but only the next measurement allocated it, a second later. In the run that was examined, the disk was full 0.55 s after the start, so the log blocked at once.
The second node stopped 78 ms after that, before the probes had reported the full disk. That is a restart before a demotion, for which a group must wait.

**Wrong guess.** That a blocked log counts as a hung disk, which is demoted after a minute. A waiting write reports an exhausted disk, and the logs show the demotion about 0.1 s later.

**Fix.** `Open` allocates the ballast. The node then writes on while it is demoted. The scenario passed in 8 of 8 runs.

**Test.** `TestOpenAllocatesTheBallast`.

**Cost.** A start without a ballast allocates at least 21 MiB before it serves.
