# One interrupted batch claim blocked all workers of a tenant during an outage

**Found by** an independent tester (a model) of the clients.

**How it showed.** After two of six nodes were killed, all workers of a tenant stayed in one `WaitAndClaim` until the nodes returned, although hundreds of its due jobs were on available shards. Eight workers claimed 0 jobs between 25 s and 40 s after the kill.

**Cause.** The primary key of a batch claim is the record of its first job. An interrupted claim had locked the records of its other jobs, but not their ready entries, and those locks cannot be resolved while the primary's shard is down. Operations passed a job only if one of its own keys was on an unavailable shard, so each took the free entry and waited for the record. `Claim` and `RequeueStalled` use the same read. A lock on a key that is written without a read, such as the lease in a claim, blocks the commit instead.

**Fix.** A transaction that has taken jobs from an index looks for locks on their records and leases once a read or its commit has lasted 500 ms. If a ping of the shard of such a lock's primary times out, the client records the holder's keys on the lock's shard and fails the attempt with a retryable error. Later operations pass those jobs until the primary's shard answers. A lock with an available primary is still awaited, so it does not change the order. In the same scenario, the workers claim 120 jobs in those 15 s, as they do without the lock.

**Rejected.** A timeout on the read would pass jobs behind ordinary locks, and would not cover the commit.

**Not changed.** `Prepare` waits for such a lock.

**Test.** `TestOperationsPassJobsLockedFromAnUnavailableShard`.
