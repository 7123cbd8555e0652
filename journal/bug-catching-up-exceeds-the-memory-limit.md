# Large transactions left no margin below the memory limit

**Found by** runs of the test suite on busy CPUs. At a limit of 256 MiB, a node that caught up beside transactions of 9 MiB peaked at 270 MiB, and one with 200 readers beside them at 256.

**Wrong guess.** [The earlier promotion](bug-lagging-learner-is-never-promoted.md) was suspected, but 24 runs of each build did not differ.

**Causes.** At the peaks, the Go runtime had 165 to 195 MiB against its soft limit of 123, often with less than 120 MB live.

- Frames and table blocks waited for a collection only from 5/4 of the soft limit. With the executable and Pebble's part, that left about 35 MiB for all allocations in progress. At 4 GiB it was above the limit of the node.
- Batches, gateway bodies and a follower's large entries did not wait at all, and nor did cached reads that had been parked before the collection began.
- An acknowledgement that a lagging follower holds back pointed into its append. The returning node had 90 MB of frames in one profile.
- Pebble removes a flushed batch from its queue by reslicing, so the array kept it.
- The scale of the budgets doubled with each collection, so it recovered between two large transactions.

An unreleased branch had found the last four, and its fixes and tests were adapted. Its larger margin for the runtime was not taken, because [a node with many replicas](bug-many-shards-exhaust-a-small-node.md) needs that heap.

**Fix.** The wait begins when an allocation would pass 17/16 of the soft limit, and covers those sites. The acknowledgement gets its own copy of the field, a second flush drops the batch, and the scale doubles at most once per second.

**Measured.** The highest peak of any node in each run, in MiB, with `GOMAXPROCS=32` and three or four such tests at once on 4 CPUs:

| load | before | only the earlier wait | all changes |
| --- | --- | --- | --- |
| mixed, with readers | 253, 224, 212 | 198, 202, 219 | 189, 193, 198, 203, 204, 217 |
| a follower that catches up | 209, 205, 204 | 192, 186, 208 | 172, 179, 179, 189, 190, 192 |

**Cost.** Near the soft limit, large requests wait for more collections. A batch that needs all reservations waits for two flushes. The commits of these runs varied too much to show a difference.

**The sum of the budgets** still [exceeds the limit](bug-budgets-exceed-memory-limit.md), so this is a measured margin and no proof. With 64 writers of 9 MiB on 9 nodes, the highest peak was 176 MiB (1 run).

**Tests.** `TestFollowerThatCatchesUpWithLargestTransactionsStaysWithinTheMemoryLimit` is a plain test again. `TestMixedLoadsWithReadsStayWithinTheMemoryLimit` stays the expected failure for that sum:
it has the least margin, and the unreleased branch measured 227 to 237 MiB on 32 CPUs. Without their fixes,
`TestWaitIfFarExceededCollectsOnlyForLargeSizesFarAboveTheLimit`, `TestHeldAcknowledgementDoesNotRetainItsAppend` and `TestLargeBatchLeavesTheHeapAfterItsCommit` failed.
`TestBudgetsStayReducedBetweenPeaks` covers the scale. The wait of parked reads has no test of its own.
