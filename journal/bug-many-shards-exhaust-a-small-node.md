# With 1,024 shards at 256 MiB, a small load stops the cluster (open)

**Found by** an independent tester (a model) of the stated limits.

**Symptom.** 10,000 small jobs never finish. A minute after the load, nothing commits, and the nodes use all CPUs and up to 371 MiB.

**Causes.** Each store allocated segments, undo chunks and outcome blocks of 32 KiB, which exceeded its share of the budget. Each replica also has memory outside any budget.

**Fixed: the first.** These allocations start at 1 KiB and grow with their structure. 1,024 stores of 4 keys used 101 MB, and now fit into 8 MiB
(`TestManyStoresWithLittleDataStayWithinTheirBudget`). Deriving the size from the share was rejected: one busy store could run out of segment IDs.

**Still open.** The tester's scenario failed again after that, on 3 busy CPUs, with 348 MiB. A heap profile of 120 MB under that load had 18 MB in `decode.CommandBuffer`,
15 MB in the shards' free lists and 10 MB in `mvcc.newCache`, and the rest in many small parts. Next, share those buffers per event loop, and profile the CPU.

**Test.** `TestSmallLoadOnAThousandShardsAtTheMinimumMemoryLimit`, an expected failure.
