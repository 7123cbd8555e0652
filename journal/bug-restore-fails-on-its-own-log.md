# A backup could not be restored onto disks of its source's size

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The source showed `low disk`. Each run of `restore` into an identical cluster exited with 7, although every node was 50 MiB above its reserve 30 s later.

**Cause.** The log of a fast load takes space, and raises the reserve, until its checkpoints have ended. The restore took the resulting `ErrDiskFull` as final, and a rerun reached the same key with a new log.

**Fix.** A write of the restore repeats `ErrDiskFull` until `--timeout`, like an overload. The tester's scenario then succeeded at the first run, on disks of 256 MiB and of 1 GiB.

**Test.** `TestRestoreWaitsForDiskSpaceUntilItsTimeout`.

**Cost.** A restore onto disks that are too small fails only after `--timeout`.
