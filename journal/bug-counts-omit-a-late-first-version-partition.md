# `GetCounts` omits a partition that a first-version gateway program adds after the discovery

- Left open by [the discovery marker](bug-outage-hides-first-version-partitions.md), and raised again by an independent tester (a model) of the job queue.
- Cause: such a program stores no partition count. A `Queue` scanned the counters only once, so it omitted the partition for good, even without an outage.
- Partial fix: `GetCounts` repeats a discovery that is 9 s old, and waits up to 1 s for it. In an outage, a new `Queue` also fails if a partition with unavailable counters has a readable ready entry.
- Cost: one keys-only scan of the counters per 9 s and counting `Queue`. Over 20 s of calls for a busy tenant, the slowest took 217 ms, and 226 ms before. In an outage, up to 32 further scans of one key per call.
- Tests: `TestCountsRepeatTheDiscovery` and `TestCountsFailIfAReadableEntryContradictsTheDiscoveryMarker` fail without these changes.
- Still open: the counts omit the partition until the next discovery succeeds. `TestCountsIncludeFirstVersionPartitionsAddedAfterTheDiscovery` now puts both the counters and the ready entry on unavailable shards.
- Failed attempt: ignoring the marker. That test then got an error instead of 0 jobs, but `TestCountsNeedOnlyTheShardsOfTheirCounters` failed. No client can satisfy both in general: if an enqueue's three keys are on unavailable shards, the readable keys equal those of a queue without it.
- Rejected without an attempt: a listing per call, which would make every call depend on other tenants' locks. Also a marker that records a missing count as a sign of the first version: an upgraded producer may store that count before any discovery, and a program that has used only partition 0 leaves none missing.
- Ended by [the migration](queue-migration.md), which replaced the discovery.
