# `WithRetryOf` and the gateway spread one key's queue to other keys

**Found by** a model that reviewed the [replaced tests](review-of-replaced-tests.md).

**How it showed.** In the simulator, 200 loops per second on 1 to 3 of 16 keys, with syncs up to 20 ms, built a backlog, and 162 reached their timeout. `Update` kept up.

**Cause.** Their first retry queued on all shards, and an entry that waits on one shard stops its keys on the others. It had to reach them all, to cancel the pauses that its conflict had requested.

**Fix.** Every first retry queues on the shard of its conflict only. `WithRetryOf` requests no pauses, and a retry token lists the keys whose pauses `Begin` cancels.

**Cost.** Contended keys on several shards take three attempts instead of two. During a rolling upgrade, a leader of the previous release ignores the cancellation.

**Tests.** `TestTransactionsOfSeveralContendedKeysKeepUpWithSlowSyncs`, `TestFirstRetryOfALoopWaitsOnOneShardAndRetractsItsOtherReports`.
