# A commit overtook the recovery fence, and was partly applied

- Found by an independent tester (a model) of recovery: in 3 of 8 runs, a primary's shard that had just regained its quorum acknowledged commits that lacked a write.
- Cause: the shard had missed the fence, and its new leader committed without a lock check until the repeated request arrived.
- Fix: a new leader checks the locks of every transaction that began before its first timestamp, until it gets the metadata group's watermarks, which carry the fence.
- Cost: after any change of leader, such a commit takes one more round trip and needs all of its shards, until the node's next report is answered.
- Limit: a leader that the broadcast does not reach, or whose first watermarks predate the fence, learns it only from a later report.
- Test: script `missed_recovery_fence`.
