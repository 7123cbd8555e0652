# Scans that waited for a dead shard or a lock filled a gateway's memory budget

**Found by** an independent tester (a model) of the clients.

**How it showed.** While 80 callers repeated a `Scan` that included a leaderless shard, 12 to 17 of 20 calls on a healthy shard took 2 to 5 s or failed.

**Cause.** A scan kept the pages of the other shards, or a reservation of 28 MiB, while it waited. [The gate](bug-gateway-commits-for-a-dead-shard.md) covered only commits, and only what they wrote.

**Fix.** All three calls pass the one gate, and a commit's check includes its read tokens. A read that does not fit into the unchecked quarter drops its result, and waits without memory
until its shards answer and its keys have no lasting lock. A lock in a scan's range may be beyond its page, so such a read may also proceed within the quarter. The 20 calls then took at most 27 ms.

**Cost.** Above the quarter, a read takes a round trip to its shards and one more attempt. If waiting calls fill the quarter, a large scan whose range has a lasting lock beyond its page gets `unavailable` after 5 s.

**Not covered.** Locks are checked for the first 1 MiB of a call's read keys and ranges, and among the first 4,096 locks of a shard's ranges. One call that exceeds the quarter may run alone in it:
below a `--memory-limit` of about 1 GiB, one scan that waits for a lock can thus hold most of the budget.

The refusal of a scan for a lock beyond its page, and the scan that holds most of the budget, were [fixed later](bug-gateway-gate-held-unblocked-reads.md).

**Tests.** `TestReadsBehindALockDelayNoOtherCall` failed at `the read of an unlocked key`. `TestCommitsBehindALockOnWhatTheyReadHoldAPartOfTheBudget` failed with `transaction too old`, since no commit was refused.
`TestScansForAnUnavailableShardDelayNoOtherRead` was written with the fix. A first version of the lock tests allowed one attempt of 3 s, which the first transfers of the blocked reads exceeded under the race detector.
