# A blocked discovery made `GetCounts` return too few jobs

- Found by an independent tester (a model) of the job queue. With a queue of the first version and a lock on another tenant's counter or count, `GetCounts` returned 17 to 25 of 80 jobs without an error. With the locked counter, claims returned `ErrEmpty`.
- Cause: the discovery scans the counters and counts of all tenants. `GetCounts` continued without it after 1 s. The claims' substitute probe ran only while the load of all counts was overdue, and only once even if it failed.
- Fix: until the discovery has succeeded, `GetCounts` reads its tenant's counters of all partitions with point reads. In an outage it fails if a readable counter is within 32 partitions above the configured and stored counts. Claims repeat their probe every 9 s while the discovery is overdue.
- Cost, only while the discovery is blocked or slow: a ping of every shard per `GetCounts`, until one has read about 40,000 keys for its tenant, and the claims' probes.
- Rejected: waiting for the discovery. Every new `Queue`, also without data of the first version, would depend on all tenants' locks and on all shards, against `TestCountsNeedOnlyTheShardsOfTheirCounters`.
- Failed attempt: point reads in `View`, which retried until the caller's timeout if an outage started after the pings.
- Tests: `TestLockedPartitionCount` (`locked counter`, `repeated probe`, `counts, counter`, `counts, count`) and `TestCountsOfAFirstVersionQueueFailInAnOutage`. All failed before the fix.
- The remaining outage case is in [its own entry](bug-outage-hides-first-version-partitions.md). Claims keep their limit of 32 partitions without a readable counter.
