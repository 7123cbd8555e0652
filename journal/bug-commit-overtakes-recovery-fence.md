# A commit overtook the recovery fence, and was partly applied

- Found by an independent tester (a model) of recovery: in 3 of 8 runs, a primary's shard that had just regained its quorum acknowledged commits that lacked a write.
- Cause: the shard had missed the fence, and its new leader committed without a lock check until the repeated request arrived.
- Fix: a new leader checks the locks of every transaction that began before its first timestamp, until it gets the metadata group's watermarks, which carry the fence.
- Cost: after any change of leader, such a commit takes one more round trip and needs all of its shards, until the node's next report is answered.
- Test: script `missed_recovery_fence`.

## A leader that the broadcast misses

- That fix covered only new leaders. One that kept its term, but got neither the broadcast nor the watermarks, still committed: `TestCommitDoesNotOvertakeARecoveryFenceThatMissesItsShard`
  failed with `expected: 3, actual: 2`, that is, committed instead of aborted.
- Fix: when a node's report fails, its leaders check the locks of every transaction until the next one succeeds. A broadcast that misses a shard ends only after 3 s, by which
  time each node's next report has succeeded or failed.
- Cost: while a node cannot reach the metadata leader, commits with several shards take one more round trip and need all of them. Beside an unreachable shard, a recovered one
  accepts no prewrite for up to 6 s instead of 4 s.
- Limit: this relies on time. A report whose timeout the latency has extended by more than a second can fail too late. A [deadline](bug-paused-primary-misses-recovery-fence.md) has replaced this fix.
