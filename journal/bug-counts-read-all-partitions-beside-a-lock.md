# One lock made `GetCounts` of every other tenant read 10,000 partitions

- Found by an independent tester (a model) of the core, as a regression of [the fix of the blocked discovery](bug-blocked-discovery-hides-partitions.md). Beside one prepared transaction, a new `Queue` finished about 850 of 1,000 calls in 30 s, with a median of 1.8 s.
- Cause: the lock blocked the discovery, so `GetCounts` read 40,000 keys per tenant instead. Calls shared no reads, and a call that timed out kept no progress.
- Fix: one background scan per `Queue` replaces those reads. It gets the key of a blocking lock instead of waiting, assumes that this counter exists, and continues on both sides of it. It raises only the cached counts.
- Cost: two further scans per locked counter. A locked counter that is never committed adds empty partitions to that `Queue`'s cache.
- Failed attempt: relying on the discovery marker, as in an outage. A queue that has only had enqueues has no marker, so the tester's case stayed slow. `GetCounts` also omitted a distant partition that a first-version gateway program had added after the marker.
- Tests: `TestCountsOfManyTenantsShareOneScanWhileALockBlocksTheDiscovery`, which failed before the fix, `TestCountsIncludeFirstVersionPartitionsBetweenLocks` and `TestCountsIncludeAFirstVersionPartitionWhoseCounterWasLocked`.
