# Garbage of large values exceeded the memory limit, and 128 MiB could not hold

**Found by** an independent tester (a model) of the versioned store, whose plain reads of 1 MiB values exceeded a limit of 256 MiB by half. An independent check had seen a bulk load exceed 128 MiB by 35%.

**Cause.** The first guess was the cache of versions, which a heap profile showed at 89 MiB against a budget of 48. A trace of the collector showed otherwise: on a busy machine a mark phase took 200 ms,
in which the heap grew from 146 to 309 MB. All of that counts as live, so the next goal was above the soft limit too. The margin for the rest of the process was also 32 MiB, of which the executable takes 26.

**Fix.** While the runtime is above its soft limit, a large prewrite or read of the disk waits for one collection (package `heaplimit`). The margin is at least 64 MiB.
The plain reads went from 370 to 426 MiB to 237 to 246 MiB.

At 128 MiB, a bulk load still reached 141 MiB, and one writer of 9 MiB transactions 168 MiB. The minimum is now 256 MiB. The scenario `disk-loss` and the tests of damaged tables
used the old minimum; they use the new one, the latter with twice the keys.

Concurrent transactions of 9 MiB still peaked at 244 to 337 MiB. Making each checkpoint wait for a collection did not help.
[The budgets](bug-budgets-exceed-memory-limit.md) were the cause.

**Cost.** Below 512 MiB the Go heap is up to 32 MiB smaller. Under those loads, collections were about three times as frequent.

**Tests.** `TestWaitForCollectionRemovesTheGarbageAboveTheLimit`, `TestLargestTransactionsStayNearTheMemoryLimit`, `TestScansOfLargeValuesStayNearTheMemoryLimit`, `TestRestartWithALowerLimitStaysNearIt`.
