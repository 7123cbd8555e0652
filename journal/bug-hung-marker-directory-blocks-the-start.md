# A hung `/var/tmp` blocks a node's start and its exit (open)

**Found by** an independent tester (a model) of the [markers that outlast a reboot](bug-two-lost-disks.md), with a frozen file system. It is their cost: c4ec086 did not use that directory.

**How it shows.** A starting node waits, and a running one does not exit after SIGTERM. Running nodes keep committing, since they write the markers in the background.

**What changed.** The start was silent. It now logs the directory after 3 s.

**Why it is open.** No timeout was tried. At the start, it would discard the only evidence of a stale data directory whenever that disk is slow, as it often is after a reboot.
At the exit, it would gain little: a thread that waits for a frozen file system cannot be killed, and keeps its process.

**Test.** `TestNodeStartsBesideAHungMarkerDirectory` requires the log line, and is an expected failure for the start.
