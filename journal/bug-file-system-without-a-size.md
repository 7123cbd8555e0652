# A file system that reports no size refused all writes

**Found by** an independent tester (a model) of storage.

**How it showed.** On ramfs, or tmpfs without a limit, the first `put` failed with `ErrDiskFull`.

**Cause.** 0 blocks in `statfs` counted as a measurement.

**Fix.** Such a disk has no limit, and the node logs that once.

**Test.** `TestFileSystemWithoutASizeHasNoLimit`.

**Cost.** The node has no reserve and no ballast there. Its peers do not count it toward a majority that is above its reserve.
