# After a lossy `recover`, a repeated commit changed a snapshot

- **Found by:** a code reviewer (a model), who saw that `canCommitLock` does not know the bound of an inherited lock. It was reproduced in tests of a cluster, not on real processes.
- **Symptom:** a recovery discards a secondary lock of a committed transaction, and a snapshot reads the key. The commit is then repeated, and the same snapshot returns the transaction's write.
- **Cause:** the repetition created the lock again, which then took the first commit timestamp. That needs no change of leader, because a `Finalize` is not compared with the lock's bound at all.
  A gateway's caller repeats a commit, and the Go client resends a delegated one.
- **Fix:** a shard that has had a forced election creates no record for such a prewrite below the recovery fence. That rule had covered only the primary record of a gateway commit.
  The answer is now a conflict, so that `Update` reruns an aborted transaction. The write that the recovery lost stays lost.
- **Also:** if the primary's shard had lost only the decision, the repetition committed it at a later timestamp than a participant had. The check of the locks now adopts that participant's timestamp.
- **Rejected:** comparing each `Finalize` with the bound, which would have to be replicated. Refusing all prewrites below the fence would also abort the Go client's own commits, which send none after their `Commit`.
- **Cost:** a gateway or delegated commit that began before a recovery, and has no lock yet on a recovered shard, gets a conflict even if nothing was lost.
- **Tests:** `TestRepeatedPrewriteOfALostLockChangesNoSnapshot` and `TestResentDelegatedCommitOfALostLockChangesNoSnapshot` failed at `the second read of the snapshot`.
  `TestRepeatedCommitKeepsTheTimestampOfALostCommit` failed with another timestamp. `TestFirstDelegatedCommitBelowTheRecoveryFenceCanBeRerun` checks the cost.
