# A write that waited for space repeated its prefix, and levels followed the total size of the disk

**Found by** an independent tester (a model) of storage.

**How it showed.** A blocked node wrote up to 95 MiB/s. In another run, one shard on a nearly full file system of 20 GiB had not regained its space 110 s after all keys were deleted.

**Cause.** `os.File.WriteAt` does not count a partial write, so each attempt started over. The base level of the engine, which bounds the space that a compaction needs, was 1/32 of the whole file system.

**Fix.** After its first failure, a write continues in parts of 64 KiB. The base level follows the free space at the start plus the node's own files.
The second observation was not reproduced, so that its cause is only presumed.

**Tests.** `TestWaitingWriteRepeatsOnlyItsLastPart` and `TestCapacityOmitsTheFilesOfOtherPrograms`.

**Cost.** A node that starts while other files fill its disk keeps small levels until its next start.
