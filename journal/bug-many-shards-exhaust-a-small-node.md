# With 1,024 shards at 256 MiB, a small load stopped the cluster (partly fixed)

**Found by** an independent tester (a model) of the stated limits.

**Symptom.** 10,000 small jobs never finish. A minute after the load, nothing commits, and the nodes use all CPUs and up to 371 MiB.

**Causes.** Each store allocated segments, undo chunks and outcome blocks of 32 KiB, which exceeded its share of the budget. Each replica also has memory outside any budget.

**Fixed: the first.** These allocations start at 1 KiB and grow with their structure. 1,024 stores of 4 keys used 101 MB, and now fit into 8 MiB
(`TestManyStoresWithLittleDataStayWithinTheirBudget`). Deriving the size from the share was rejected: one busy store could run out of segment IDs.

**Fixed: the second.** A heap profile of 190 MB had 23 MB of buffers for decoding, 17 MB of transactions, 15 MB of lists of participants in later runs, and 11 MB of empty hash indexes.

- The replicas share the buffers through a pool. The free lists, the leaders' caches of entries and the partitions of the hash indexes are sized by the budget and the number of shards.
- The replicas of a node share one copy of a long list of participants.
- That alone did not help. The full heap had reduced the budget for versions to 7 KiB per store, so every few writes needed a checkpoint of several tables, and the waiting entries kept the heap full.
  The budget now stays at 256 KiB per store, or all of it.

The backlog is enqueued in 8 to 24 s on 4 busy CPUs, against 4 s at 2 GiB. The tester's scenario passes, and the highest peak was 213 MiB, except for 245 MiB in one run beside five other clusters on the same 4 CPUs.

**Cost.** On a node with over 100 replicas and 256 MiB, versions no longer yield memory to other loads.

**Still open.** The benchmark's verification, which scans every shard over 500 times, had not ended after 77 s, against 8 s at 2 GiB. The scans advance, but the collector takes 45% of the CPU,
and the outcomes, which list all participants, fill the budget for versions.

**Tests.** `TestReplicasOfManyShardsKeepLittleMemoryAfterABurst` failed with 126,874 bytes per replica, and `TestFullHeapDoesNotReduceTheSmallSharesOfManyStores` with a quarter of the budget.
`TestSmallLoadOnAThousandShardsAtTheMinimumMemoryLimit` allows 30 s for the whole benchmark, and stays an expected failure.
