# The oracle issued timestamps again after `recover`

- Found by an independent tester (a model) of node identity: intact shards served stale reads, and answered new transactions from the records of old ones.
- Cause: the recovered metadata leader continued from its stale limit.
- Fix: the first leader of an epoch starts 2^50 above that limit and above the floor of the newest known map, in which it records the new floor. The oracle is then also
  past every shard's lease, so `oracle.MaxJump` refuses none.
- The same mistake in a shard, found by reading: a recovered shard may lack the lease of a paused leader, which would serve reads at new timestamps on resuming. In any epoch
  but the first, a new leader moves the oracle a whole lease ahead before its first commit. That costs one more request to the oracle per change of leader.
- Limit: the lost entries must have reserved less than 2^50, which is 50 days at a million timestamps a second. Two recoveries of the metadata group of which the second reaches no node that has seen the first can overlap. No running node then has a timestamp of the first.
- Tests: `TestOracleRepeatsNoTimestampAfterARecovery`, script `forced_election`.
