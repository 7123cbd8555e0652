# After a lossy `recover`, a repeated commit with other mutations aborted a committed transaction

- Suspected in a review (by a model) of the search for lost commits, and reproduced in a test of a cluster: the repetition got a conflict or `ErrTxnTooOld`, which the gateway reports as `aborted`, while a shard
  that it did not name had committed the first mutations.
- Cause: the search took the participants of the repetition as complete, from its `Abort` or from the primary record that its prewrite had created.
- Fix: the prewrite of a resumed commit is marked as repeatable, and creates no primary record where a forced election may have discarded one. Until the primary has accepted
  the digest, its `Abort` does not claim to name all participants, so all shards are asked.
- Cost: a gateway transaction that began before a recovery and has no record on its recovered primary shard cannot commit, and its outcome needs all shards.
  One that had expired before the outage gets `out_of_range`, now also on a single shard.
- Test: `TestRepeatedCommitWithOtherMutationsDoesNotAbortALostCommit` (`expected: "transaction not prepared"`, in chain: `transaction conflict` and `transaction too old`).
  `TestResumedCommitReportsAnOutcomeLostByARecovery` had required the wrong claim, and now requires its absence.
