# A lock on one tenant's partition count hid the partitions of other tenants

**Found by** an independent tester (a model) of the job queue.

**How it showed.** While a prepared enqueue locked one tenant's count, busy workers of other tenants never claimed the jobs in partitions above their configured count.

**Cause.** The lock blocks the scan of all counts. A worker read its own tenant's count only after an empty claim or while it waited, and a busy worker does neither.
The lock also blocks the discovery of the first version's partitions, which scans all counters and counts.

**Fix.** While the scan is overdue, claims and waiting workers both call `refreshTenantCount`, which reads the tenant's count in the background once per 9 s. If the discovery has not ended, it also probes the tenant's counters once.

**Failed attempt.** Caching the discovery's counts before its scan of the stored ones does not help if a counter is locked too, as it usually is by a prepared enqueue.

**Cost.** While the scan is overdue, one read per busy tenant and 9 s. A `Queue` that starts during the lock also sends at least 32 reads per served tenant, once.

**Limit.** The probe ends after 32 consecutive partitions without a counter. A partition of the first version beyond them, for which no `Queue` has stored a count yet, is found when the lock ends.

**Tests.** The cases `busy Claim`, `busy WaitAndClaim` and `first version` of `TestLockedPartitionCount`, and `TestBusyWorkerFindsAPartitionDuringAPreparedEnqueueOfAnotherTenant` on node processes.
