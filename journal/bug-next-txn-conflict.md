# A commit under a `nextTxn` conflicted with an earlier commit

- Found by an independent tester (a model) of the gateway, with sequential calls, in about 1% of the rounds.
- Cause: a `nextTxn` has an old start timestamp, so the earlier commit counts as younger. Its lock remains until its `Finalize` arrives,
  and a prewrite fails on a younger lock. An `Add` or a `PutIf` after `Begin` had the same defect.
- Fix: for a blind write or an add, the leader first asks the primary of a younger lock that preceded the request, and applies its outcome.
  The first attempt of an `Update` skips that, because it is rerun.
- Cost: a real conflict of such a write is reported one status request later.
- Rejected: waiting for the younger lock until the primary answers. Two transactions could deadlock while that leader cannot reach it.
  After 500 ms without an answer, the prewrite therefore still fails with a conflict.
- Test: `internal/shard/testdata/younger_locks`.
