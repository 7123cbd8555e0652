# A `Queue` that outlived a restore stranded its jobs

**Found by** an independent tester (a model) of the fixes to transactions and restores.

**How it showed.** A producer kept its `Queue` across a restore of a backup that lacked its partition count. Workers with a lower count never claimed 16 of its 20 jobs.

**Cause.** The cache of committed counts named no cluster, so the count was not stored again.

**Fix.** It is kept per cluster. A `jobqueue.Txn` that does not wrap the Go client does not reveal its cluster, so its entries expired after 9 s. [A later fix](bug-partition-count-after-recovery.md) takes the cluster from its ID.

**Test.** `TestQueueStoresItsPartitionCountInEachCluster`.
