# One unavailable partition stopped all workers of its tenant

**Found by** an independent tester (a model) of the clients.

**How it showed.** With one of two partitions on a shard without a majority, four workers claimed 2 to 4 of the 200 jobs of the other.

**Cause.** Each call first tries a random partition, and every rerun kept that choice. The example workers did the same, and also blocked on the shard of the partition counts.

**Fix.** A claim that meets an unavailable shard returns to its watches, which do not fire there. For a minute, that tenant's workers then claim only where a watch has fired.
A worker thus loses one request timeout per minute of the outage. A failed read of the counts keeps the known ones.

**Test.** `TestWorkerServesTheOtherPartitionsOfAnUnavailableOne`; `TestExampleWorkersWaitWhileAShardIsUnavailable`.
