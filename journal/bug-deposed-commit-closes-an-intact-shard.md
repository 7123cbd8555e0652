# A deposed leader's commit closed an intact shard

**Found by** an independent tester (a model) who followed earlier leads.

**How it showed.** The recovery committed the primary of a transaction that the secondary had correctly aborted. It closed the secondary's shard for a "proven" loss, and told the operator that the transaction had committed.

**Cause.** The audit took any committed record for the decision. The regression test showed a second fault: once the secondary had a later commit, the transaction was not listed at all.

**Fix.** A secondary's abort prevails over the only commit of a lossy primary. The loss is the primary's, the remaining locks are removed, and the report says that the transaction was aborted but is partly applied.
A lossy shard lists all of its commits from its [committed floor](accepted-loss.md) on, and the other shards list theirs with it.

**Wrong guess.** That the wider listing needed nothing else. `TestAbsentShardStopsNoOtherAndIsSettledLater` then blamed an intact shard for following the abort of an earlier settlement.

**What remains.** The primary's writes stay, and its record says committed. Later entries of the same log may have read them, so the shard cannot undo them.

**Test.** `TestDecisionOfADeposedLeaderIsReportedAgainstItsShard` failed before the fix.

**Cost.** One stored field of cluster version 5. At version 4 the command prints the same, but `status` lists the transaction without an outcome.
