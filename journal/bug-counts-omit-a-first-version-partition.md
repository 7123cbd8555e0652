# GetCounts omitted a new partition of a first-version producer

**Found by** the developers, as [a limit of a fix](bug-first-version-producer-after-migration.md).

**How it showed.** After the migration, such a producer enqueued into a partition above the stored count. `GetCounts` gave 2 of 3 until the maintenance found it.

**Cause.** The producer stores no count, and `GetCounts` read only the partitions below the stored one.

**Incomplete first fix.** The migration and the maintenance stored a flag when they found a legacy counter, and `GetCounts` scanned those counters if it was set. The first such write to a queue preceded its flag.

**Fix.** `GetCounts` always lists the legacy counters in its own snapshot, and the flag is gone. The scan does not wait for a lock: it reports the key and continues on both sides of it.
A locked counter of the tenant adds its partition, whose read then waits. One of another tenant is ignored. A read-only transaction that has found no legacy counter does not scan again for its next tenant.

**Why an exact count needs all shards.** That producer writes a record, an entry and a counter, reads no other key, and cannot be refused. Among 10,000 partitions and all IDs, some put all three on any given shard.
So if a shard is unavailable, the others look the same with and without such a job, whatever was stored beforehand. Any count could be wrong, and an error is the only right answer.

**Tests.** `TestCountsIncludeANewPartitionOfTheFirstVersion` and `TestCountsOfANewQueueIncludeANewPartitionOfAKnownFirstVersionProducer` failed before the first fix. `TestCountsIncludeTheFirstLegacyWriteToANewQueue`,
`TestCountsWaitForAPreparedFirstWriteOfTheirTenantToANewPartition` and `TestMigratedQueueIsCountedBesideLockedCountersOfOtherTenants` failed before the second.

**Cost.** `GetCounts` of every queue, also one that the first version has never written, fails in the outage of any shard. It takes one more round trip and a request to each shard, and twice that for each locked legacy counter.
In a serializable transaction that writes, the commit validates that range on all shards. `TestMigratedQueueOfTheFirstVersionIsCountedInAnOutage` and `TestCountsNeedOnlyTheShardsOfTheirCounters` required a count in an outage.
They are now expected failures, in which a wrong count still fails the test. Ending the support for running first-version producers would remove the whole cost.

**Not changed.** Claims find such a partition only after the maintenance of partition 0, as the manual says.

## Verdict of an independent reviewer (a model)

**A trade-off: the proof holds while the store accepts that producer's transaction unchanged, so no design keeps exactness, availability and that producer.** "Cannot be refused" is too strong: a non-integer in each unused
legacy counter would fail its `Add`, at 10,000 keys per tenant, and a gateway that knew the queue's layout could refuse it or add a flag to its commit, but would then alter any program's writes to such keys.
The changelog of c4ec086 already demands that these producers be replaced, so every queue now pays for a program that it had ceased to support; counting without the unavailable shards in a queue that has never shown a legacy counter would be wrong only for such a producer's first writes, and only during that outage.
