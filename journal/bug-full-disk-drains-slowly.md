# A full disk admitted deletions slowly

**Found by** the developers, in [measurements of full disks](full-disk.md).

**How it showed.** With 16 MiB free of a reserve of 300 MiB, a leader took 5.7 s of virtual time to admit the deletions of four values of 1 MB. Calls of a larger drain timed out.

**Cause.** A deletion copied a cached value to the undo log, which takes space until the version expires, so the leader paced it by that value. A caller that reads a key before it deletes it always caches it.

**Fix.** On a full disk, a replica evicts a stored value of 1 KiB or more before it deletes it, and the value stays in place like any uncached one. An unstored value moves to the undo log as before,
but the next checkpoint had to store it anyway, and its write was paced. Neither is paced now. Only a value that a running checkpoint has frozen is stored twice, and the cache is at most a quarter of the free space.

Three nodes on 256 MiB of tmpfs each were filled, another program took most of the rest, and 16 workers read and deleted all keys, four per transaction, with a timeout of 5 s. Each figure is of one run, on busy CPUs.

| values | free space at the start | before | after | least free space after the fix |
| --- | --- | --- | --- | --- |
| 1 MB | 70 to 77 MiB | 91 keys in 14.8 s, 17 timeouts | 126 in 0.4 s | 70 MiB |
| 1 MB | 30 to 36 MiB | 89 in 5.0 s | 98 in 0.7 s | 29 MiB |
| 10 KiB | 35 to 40 MiB | 5,204 in 12.1 s | 5,240 in 4.0 s | 31 MiB |

**Tests.** `TestFullDiskAdmitsDeletionsWithinTheRequestTimeout` and `TestDeletionOnAFullDiskAddsNoCachedValueToTheNextCheckpoint`. `TestStoreMatchesModel` now also runs on a full disk.
Two tests of the pace used a deletion as their large write, and now use an overwrite, with the same limits.

**What remains.** Overwrites, and so claims and completions of jobs, are still paced. Each leaves its old value for 10 s, so no rate above the free space per 10 s can last.

**Cost.** A read of the deleted value at an older snapshot goes to the engine.
