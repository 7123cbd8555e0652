# A `Queue` with clients of two clusters missed the partitions of one

**Found by** a model's reading of the code.

**How it showed.** After a claim in the first cluster, claims in the second returned `ErrEmpty` although a job was due in a higher partition.

**Cause.** A `Queue` had one refresh time, so a load of one cluster's counts made those of all clusters current. The discovery of the first version's partitions ran in one cluster only.

**Fix.** `clusterState` holds the refresh time, the load, the refresher of waiting workers, the discovery and the passed jobs per cluster. The cached counts remain shared: a count that is too high only adds empty partitions.

**Cost.** One scan of the counts per cluster and 9 s, and a map lookup per use. A `Txn` that does not wrap the Go client does not reveal its cluster, so all such transactions share one state.

**Test.** `TestQueueFindsThePartitionsOfEachCluster`.
