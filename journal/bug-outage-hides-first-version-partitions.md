# An outage made `GetCounts` omit the partitions of the first version

- Found during the fix of [the blocked discovery](bug-blocked-discovery-hides-partitions.md). If a first-version queue's partitions above the known count were all on unavailable shards, `GetCounts` returned too few jobs (0 of 1) without an error.
- Cause: an absent partition count meant either one partition, or a count that no discovery had stored yet. The readable keys were the same in both cases.
- Fix: a discovery that has stored all missing counts then stores the marker `v{p}`. In an outage, a `Queue` without a discovery of its own reads the marker in the snapshot of the count, and returns `ErrUnavailable` if it is absent. The marker is on the shard of the counts, which `GetCounts` already needs, and outside the range that their scans read.
- Cost: one key per queue, and one read per `Queue`. If no Go `Queue` has claimed or counted before an outage, `GetCounts` is unavailable until its end, also for a queue without data of the first version.
- Rejected: the recount's key as evidence. It exists only for tenants that were counted while they had ready jobs, so `TestCountsNeedOnlyTheShardsOfTheirCounters` would fail. Also rejected: a marker of one byte, which `ListJobs` of a queue with an overlapping prefix could report as corrupt.
- Tests: `TestCountsIncludeFirstVersionPartitionsOnUnavailableShards`, which failed before the fix, and `TestCountsFailIfAReadableCounterContradictsTheDiscoveryMarker`.
- Still open (`TestCountsIncludeFirstVersionPartitionsAddedAfterTheDiscovery`): a gateway program that keeps writing the first version's layout can use a new partition after the marker, without a count. The next `Queue`'s discovery stores that count, but an outage before then can hide the partition. No readable key records such a write, so only a failure in every outage would exclude it. Go programs of the first version cannot connect to upgraded nodes. [A later entry](bug-counts-omit-a-late-first-version-partition.md) narrows this.
