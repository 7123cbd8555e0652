# The ballast frees nothing once root has used the reserved blocks (fixed for three starts, open for writes)

**Found by** an independent tester (a model) of the nodes' reports.

**How it shows.** A node runs as a service user on ext4 with 5% of reserved blocks, and a program of root fills the disk. The next start truncates the ballast, gains nothing, and fails.

**Cause.** Freed blocks first refill the reserved ones, which far exceed the ballast.

A program that keeps writing has the same effect: it can take each block that the ballast frees before the node does.

**Fix.** `PREALLOCATED/` holds empty files that own blocks beyond their end (`FALLOC_FL_KEEP_SIZE`): 3 of 1 MiB for Pebble's manifest, and 32 of 16 KiB. A start without free blocks renames one instead of creating a file.
The earlier objection was that Pebble takes a file's size for its end. That applies to parts of the ballast, but not to a file of size 0. A node replaces the used files once it is above its reserve.

On ext4 of 1 GiB, one node started three times, with 5 files each, and served reads each time, in the first run for the 20 s that were tried. The fourth start failed. After the other file was deleted, all keys were correct.

**Cost.** 3.5 MiB and 36 inodes per node, which do not count as free. Earlier releases ignore the directory. Only Linux preallocates.

**What is open.** No system call moves blocks from one file to another without freeing them on all file systems, and a truncation frees those beyond the end too. So a file can use only the blocks that it was given
in advance, and only once. A fourth start, a manifest above 1 MiB, and the tables of a running node therefore still need free blocks. Holding the whole ballast as such files was not attempted: a table's size
is unknown at its creation, and any finite number runs out beside a program that takes each freed block. `tune2fs -m 0`, or a volume that no other program writes to, avoids the bug.

**Tests.** `TestStartUsesTheBallastAfterRootHasFilledTheDisk`, for which `smalldisk` now lets a file use its preallocated blocks.
`TestFourthStartSucceedsAfterRootHasFilledTheDisk` and `TestWriteUsesTheBallastBesideAProgramThatKeepsWriting` are expected to fail.
