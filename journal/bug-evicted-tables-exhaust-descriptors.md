# A node exited at its documented limit of 256 descriptors

**Found by** an independent tester (a model) of the stated limits.

**Symptom.** With 512 shards, `init` ended the nodes with `too many open files`.

**Cause.** The engine took Pebble's `MaxOpenFiles` for a bound. Its file cache has one shard per processor, and each closes evicted tables
in the background, behind a queue of 100 (`internal/genericcache/shard.go` of v2.1.7).

**Fix.** The engine counts its open tables, and an open waits for a close at the limit. The cache gets only a part of that limit.

| rejected | reason |
| --- | --- |
| One cache shard | 64 cached and 101 queued tables still do not fit beside the connections. |
| Retry after `EMFILE` | The log and the listener meet that error too. |
| Wait without a timeout | Iterators hold evicted tables, and a compaction can need more than the limit at once. Pebble does not tell those from the queued ones. After 50 ms, the open proceeds. |

**Cost.** The cache holds up to 128 fewer tables: 3,968 at the usual limit.

**Test.** `TestEvictedTablesCountTowardTheDescriptorLimit` counted 370 open tables at a limit of 64 before the fix.
