# Go workers stopped while the partition count was unreadable

**Found by** an independent tester (a model) of the clients.

**How it showed.** While the shard of `{p}` was down, or a prepared transaction had locked the count of any tenant, `WaitAndClaim` blocked until its context ended, although due jobs needed only available shards.

**Cause.** A claim scanned the counts of all tenants in its own transaction. Each move of a job also read its tenant's count there, until that was cached.

**Fix.** The counts are read in background transactions, for which an operation waits at most 1 s each. If the scan stalls, the tenant's own count is read. If that stalls too, its counters give a lower bound.
A move then writes only partitions below that bound, which every user finds. A claim that finds no job while the count is locked returns `ErrUnavailable`, since `ErrEmpty` could be wrong.

**Rejected.** Writing the configured partition without the stored count would strand a retried job. Watching further partitions would multiply the watches of all tenants at once.

**Cost.** Up to 32 tenants at a time are probed, with at least 31 reads each. A retried job may enter a lower partition than its configured one.

**Still needs the count.** A job above a worker's configured and cached counts and behind 32 partitions without a readable counter, an enqueue into an unused partition, `GetCounts`, and a `Txn` that does not wrap the Go client.

**Tests.** `TestWorkersRunJobsWhileThePartitionCountIsUnavailable` and the six cases of `TestLockedPartitionCount` failed with `context deadline exceeded`.
