# The gateway's gate held reads that would not have waited

**Found by** an independent tester (a model) of the gateway's fixes. It was a regression of [the gate for reads](bug-gateway-reads-for-a-dead-shard.md).

**How it showed.** With a prepared lock beyond their page, 32 concurrent scans at `--memory-limit 256MiB` had a p99 of 2 to 4 s, and some got `unavailable`, on a healthy cluster.

**Cause.** The gate checked the locks of a scan's whole range. It also counted a lock that can commit only after the snapshot of a read. Such a call could then proceed only with
28 MiB of the unchecked quarter, for which it polled without a queue while new calls overtook it.

**Fix.** The gate checks only locks that block the call. A scan that has passed the gate asks the shards to report a blocking lock instead of waiting for it, and the gate then checks that key.
The check of a read leaves out locks that commit after its snapshot. A held read no longer competes for memory for its result: it waits without it until the lock ends or the call times out.
The same scans then had a p99 of 70 ms, and none of 11,008 failed.

**Cost.** Three new wire fields. Above the quarter, a scan that meets a lock takes one more attempt, and a held read notices the end of a lasting lock up to 250 ms late.
A read with a large request still gets `unavailable` if it would wait for a lasting lock and the request does not fit into the quarter.

**Rejected.** A queue for the quarter would let one blocked scan hold 28 MiB, which is the whole budget at small limits.

**Tests.** `TestLockBeyondThePageDoesNotRefuseAScan` and `TestHeldReadWaitsForItsLockWhileTheQuarterIsFull` failed with `the gateway has no memory for another call that waits`.
`TestLockCheckOfAReadOmitsLaterCommits` was written with the fix. Its first version, on a cluster, failed before the fix with the same message, but also under load after it: the lock then
blocked a small read as well, probably because a new leader had lowered its commit bound.
