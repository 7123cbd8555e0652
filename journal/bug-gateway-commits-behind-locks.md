# Gateway commits that wait for a lock delay unrelated commits

**Found by** an independent tester (a model) of the fix for commits that wait for an unavailable shard. It was a result of this version's memory budget.

**How it showed.** 60 callers repeat commits of 1 MB to keys whose locks cannot be resolved. A commit of 25 kB to a free key then takes up to 5 s through that gateway.

**Cause.** A commit keeps its part of the work budget while it waits, and the budget grants in order of arrival. The gate for unavailable shards admits these
commits, because their own shard answers.

**Fix.** Once commits hold a quarter of the budget, a further one first asks its shards for the oldest lock on its keys. It proceeds when the present locks have ended,
and gets `unavailable`, before it has sent anything, if one is 500 ms old. The tester's commits of 25 kB then all took less than 2 s.
Charging less after decoding was rejected, because more callers would fill the budget again.

**Cost.** Above that quarter, a round trip per commit, and a caller repeats a commit that would have waited.

**Not covered.** A write that waits for the lock of an add. Keys that a commit has only read were [added later](bug-gateway-reads-for-a-dead-shard.md).

**Tests.** `TestCommitsBehindALockDelayNoOtherCommit` failed with `the commit of an unlocked key: deadline_exceeded`. `TestOnlyALastingLockRefusesACommit`.
