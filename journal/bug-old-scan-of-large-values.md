# A scan at a snapshot before the deletion of large values took gigabytes and did not finish

**Found by** an independent tester (a model) of the storage fixes. With 1,200 deleted values of 1 MiB and `--memory-limit 256MiB`, three scans took 3,332 MiB, and each returned 11 entries in 60 s.

**Cause.** A tombstone does not show the size of the older value, so a preload planned up to 1,024 rollbacks, or all keys of a `BatchGet`. It reads the newest undo records first,
which are those that a forward scan needs last. It thus read every value to keep one, and the dropped values stayed reachable through the backing array of a slice.

**Fix.** A dropped rollback releases its value. Once a preload has dropped a page of values, it assumes that the unread ones are as large, and drops those that would not fit,
keeping at least 1/32 in case they are small. The versions that a rollback passes count like its result, since they cost as much to read.

**Cost.** Such a page still reads about five values for each that it returns. On a busy machine, the three scans took 52 s and 267 MiB, and 11 s without the deletion. A page may be shorter if the sizes of the values differ.

**Tests.** `TestOldScanOfLargeValuesReadsFewOthers`, `TestPreloadReleasesDroppedValues`.
