# Commits for a dead shard filled a gateway's memory budget

**Found by** an independent tester (a model) of the fixes to contention and the gateway. It was a regression of [the gateway's budgets](bug-gateway-exceeded-the-memory-limit.md).

**How it showed.** While 60 callers repeated a `Commit` of 1 MB for a shard without a quorum, 5 of 10 commits of 25 kB on a healthy shard took over 2 s.

**Cause.** Each commit kept its reservation while it waited 5 s for the shard, and the budget grants in order of arrival.

**Fix.** Commits hold at most a quarter of the budget without a check. A further one needs an answer to a ping from each shard that it writes, at most 1 s old. Otherwise it gets `unavailable` before it sends anything, at once if the shard has been silent for 1 s. None of the 10 commits takes 1 s, on a busy machine.

**Cost.** Above that quarter, one ping per shard and second, and a shard that needs over 1 s to answer causes `unavailable`. The repetition of a decided commit is refused like any other.

**Not covered.** Commits that [wait for a lock](bug-gateway-commits-behind-locks.md) or for [what they have only read](bug-gateway-reads-for-a-dead-shard.md) were fixed later. One commit that exceeds the quarter and runs alone in it still keeps its reservation, which was not reproduced.

**Test.** `TestCommitsForAnUnavailableShardHoldAPartOfTheBudget`.
