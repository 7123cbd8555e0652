# The ballast frees nothing once root has used the reserved blocks (open)

**Found by** an independent tester (a model) of the nodes' reports.

**How it shows.** A node runs as a service user on ext4 with 5% of reserved blocks, and a program of root fills the disk. The next start truncates the ballast, gains nothing, and fails.

**Cause.** Freed blocks first refill the reserved ones, which far exceed the ballast.

A program that keeps writing has the same effect: it can take each block that the ballast frees before the node does.

**Why it is open.** The node would have to write into the ballast's own blocks, by renaming parts of it to its new files. The log could use such files, but Pebble takes the size of a table for its end,
and its manifest is appended to. That was not attempted. `tune2fs -m 0`, or a volume that root does not write to, avoids the bug.

**Test.** `TestStartUsesTheBallastAfterRootHasFilledTheDisk` and `TestWriteUsesTheBallastBesideAProgramThatKeepsWriting` are expected to fail.
