# A disk can be too full to free its own space (open)

**Found by** the developers, in [measurements of full disks](full-disk.md). Each case needs another program, or an earlier release, to have taken the reserve. More disk space ends each.

| case | how it shows | test, an expected failure |
| --- | --- | --- |
| The disk fills after the node's start. | With 28 MiB free, deleting every second key of an 80 MiB replica frees nothing. | `TestReclaimFitsTheBallastOfADiskThatFillsAfterTheStart` |
| A compaction of level 0 does not fit. | Another replica's deletions, whose compaction fits, free nothing. Without that level 0, they do. | `TestReclaimRunsBesideALevel0CompactionThatDoesNotFit` |
| The disk holds a log and has no reserve. | With 5 MiB free, a deletion is still refused after 30 s. | `TestDiskThatHoldsOnlyALogAdmitsADeletion` |

**Causes.** The size of the base level bounds a compaction, and Pebble takes it only at opening, when the disk was still large.
Pebble v2.1.7 prefers any compaction by score to a manual one (`pickAnyCompaction`), and avoids the inputs of a failed one only below level 0 (`RecordError`).
A log is released only after checkpoints that store its content again, and a segment holds the entries of all replicas.

**Why they are open.** None of these designs was attempted.

| design | objection |
| --- | --- |
| Rewrite one key range at a time with `IngestAndExcise`. | It must exclude the range's writes and open views, and a mistake loses data. |
| Always use the smallest base level. | It slows every large store. |
| Suspend a compaction that is picked again, so that Pebble picks others. | Only eight may be suspended, and each replica can have one that does not fit. |
| Checkpoint in parts, and release each segment after its part. | It needs another format of checkpoints, for directories that no current release produces by itself. |
