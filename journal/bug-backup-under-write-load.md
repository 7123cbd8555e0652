# A backup under a steady write load did not finish

**Found by** an independent tester (a model) of the operator's tools. One node with 256 MiB had 300,000 keys of 1.4 kB in 4 shards, and a client
overwrote 5 random keys 700 times a second. The backup, 4 s when idle, grew with the logarithm of the time, while its pin filled the disk.

**Cause.** A scan at a snapshot undoes every later write of each key. If that costs it `c` seconds per write, and `w` writes arrive per second, it takes
`(exp(cw) - 1) / cw` times as long as without history. Two mistakes made `cw` far larger than 1:

1. A preload planned the rollbacks of up to 1,024 cached keys. The read of the engine then truncated its window to 256 KiB, about 180 keys, but all rollbacks
   still ran, and the next page repeated them. Recently written keys are the cached ones, so counters in a test build showed about 1,000 of 1,050 rollbacks outside the window.
2. The throttle was charged with a whole undo chunk of 32 KiB for each undone write, at a rate that falls as the write load rises.

**Fix.** A preload drops the rollbacks outside its window, and its undo chunks are charged up to 256 KiB, so the throttle's delay of a page has a bound that is independent of the snapshot's age.
No format changes, and neither does the computation of a value.

| build | the tester's load | 128 writers without a rate limit |
| --- | --- | --- |
| before | 184 of 432 MB after 50 s | 69 MB after 150 s |
| no charge for undo chunks | 186 MB after 50 s | |
| only the rollbacks in the window | 28 s | 92 MB after 60 s |
| the fix | 29 s | 90 s; 50 s on three nodes |

With 4 GiB and 2,970 MB under 500 txn/s, the backup takes 27 s; the tester had 1,213 MB after 160 s. Each figure is one run on 6 CPUs of an overloaded machine, with the
files in the page cache. The 128 writers exceed what one node sustains there: with and without the fix, Pebble stalled them after about a minute, which helped the backup.

**Cost.** A scan of a long history is throttled less, and so takes more CPU time from other requests. In the scenario `old-snapshot`, on 3 nodes at 2,000 txn/s, a scan takes
1.3 to 2.7 s instead of 10 s. The queue's p99 before and beside it was 67, 183 and 229, 316 ms, against 178, 100 and 76, 141 ms without the fix. The machine was too noisy for a better figure.

**Wrong guess.** The throttle alone does not explain the tester's case: without its charge, the curve was the same.

**What remains.** `c` is still one read of a chunk, and two lookups for a write to an uncached key. From a slow disk, `cw` can exceed 1 at a rate that the node sustains;
that was not measured. A constant cost per key needs a stored link from each key to its oldest needed record, and a lookup for each item that a checkpoint writes. That was not attempted.
[bug-backup-from-slow-disk.md](bug-backup-from-slow-disk.md) has later measurements, and the later fixes.

**Tests.** `TestOldScanRollsBackEachCachedKeyOnce`, `TestMeasuredSizeOfAPreloadDoesNotGrowWithLaterVersions`.
