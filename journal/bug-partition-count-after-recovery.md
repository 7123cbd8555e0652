# A producer kept a partition count that a recovery had lost

**Found by** an independent tester (a model) of earlier reports. The case of another `Txn` type was [a recorded limit](bug-partition-count-after-restore.md).

**How it showed.** After `recover --accept-data-loss`, a running producer enqueued 40 jobs, of which workers claimed and counted 2 to 7.

**Cause.** The cache assumed that no stored count decreases within a cluster. For a `Txn` that does not wrap the Go client, it did not even know the cluster.

**Fix.** Writes use only counts of [their own cluster and generation](queue-generations.md). That file has the cost.

**Tests.** `TestQueueAssumesNothingAcrossARecovery` and `TestOtherTxnStoresItsPartitionCountInEachCluster` failed before.
