# A successful lock check expired between two repetitions of the Commit

- Found by an independent tester (a model) of the core. A regression of the [deadline of a lock check](bug-lock-check-outlasts-a-recovery.md).
- Symptom: with nodes and client at a round trip of 1.1 s, 14 of 18 commits of several shards had no outcome after 25 s, and kept their locks.
- Cause: the check ended after 2.2 s and was valid until 2.5 s, but only woke parked requests. The `Commit` was parked from 0 to 0.5 s, from 1.6 to 2.1 s, and from 3.2 s.
- Fix: once the `Commit` has been repeated, a check that is still valid proposes it. The conditions of validity are unchanged. For a caller that has since sent `Abort`, this equals a delayed duplicate of its `Commit`: the first proposal decides, and the `Abort` returns that outcome.
- First attempt: every valid check proposed the commit, also without a repetition. That committed the transaction of `TestLockCheckUnderExpiredWatermarksDoesNotOutlastARecovery` before the test could remove its lock. Requiring a repetition keeps that scenario reachable, and a caller that still waits always repeats.
- Measured on 3 nodes: 6 of 6 commits end in 8 to 11 s at each of 1.1, 1.2 and 1.24 s. None ends at 1.3 s.
- Cost: none.
- Test: `TestLockCheckDecidesWithoutAParkedCommit` (before: aborted instead of committed).
- Still open: from 1.25 s, the two round trips of a check exceed its 2.5 s. A longer validity would let it outlast a recovery. `TestCommitOfTwoShardsFinishesAtARoundTripAboveHalfTheWatermarksTTL` is an expected failure.
