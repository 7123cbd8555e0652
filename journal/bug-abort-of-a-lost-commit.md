# After a lossy `recover`, a transaction that other shards had committed was reported as aborted

- Found by an independent tester (a model) of recovery: 8 of 24 acknowledged transactions got `ErrTxnAborted` from a repeated commit, while their keys on three shards stayed
  visible. The expiry of the restored lock, and `Abort` after the loss of the lock, gave the same answer. A caller would apply such a transaction twice.
- Cause: the primary's shard took its own record for the outcome. Only a `Commit` without a record asked the participants.
- Fix: on a shard that has had a forced election, every abort below the recovery fence first searches the participants for a commit. A committed record commits the locks that still exist,
  on the primary's shard and on secondaries. A record that may have been dropped removes them, and the outcome is `ErrNotPrepared`; the primary record stores that.
  The leader also searches unasked for its restored locks, because the participants drop their records long before a long TTL ends.
- Rejected: committing the restored lock for a repeated commit when all other records are dropped. The lost decision may have been an abort.
- Cost: such an abort, and the expiry of such a lock, waits for all participants. An `Abort` that names none and finds no record asks all shards, and reports an unknown outcome
  once the horizon has passed the transaction, even if it never committed.
- Gaps of this fix: bug-stale-finalize-after-recover.md, bug-inspection-of-a-released-lock.md and bug-other-mutations-abort-a-lost-commit.md.
- Tests: the scripts `lost_commit` (found `commit 10: error TXN_ABORTED aborted` before the fix) and `lost_commit_resolution` (found no `inspect`),
  `TestSecondaryResolvesALockWhoseOutcomeThePrimaryHasLost` (no `inspect`) and `TestLostCommitIsNotAppliedBelowALaterVersion` (`actual: "abort 10: aborted"`).
  The script `recovery_fence` has one more query before an abort.
