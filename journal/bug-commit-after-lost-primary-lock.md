# A commit whose primary lock a recovery had lost reported an unknown outcome

- Found by an independent tester (a model) of recovery: 7 of 16 calls of `CommitPrepared` returned `ErrNotPrepared`, and 4 locks stayed until their TTL. No data was wrong.
- Cause: the lock check needs the primary record, and a `Commit` without one was refused.
- Rejected: aborting every such `Commit` below the recovery fence. The lost record may have been committed, and finalized on the other shards,
  so a caller that reruns an aborted transaction would apply it twice there.
- Fix: a `Commit` names its participants. Below the fence, a primary's shard without a record asks them, and aborts the transaction unless one has committed it or
  may have dropped such a record. The coordinator then releases the other locks. In those two cases the outcome is still unknown, because the transaction may be partly applied.
- Cost: about one byte per participant in each `Commit` and its log entry. Such a commit waits for all of its shards.
- Tests: `TestCommitThatLostItsPrimaryLockIsAborted` failed with `actual: "commit 10: error NOT_PREPARED"`, and `TestCommitPreparedWithoutItsPrimaryLockReleasesTheOthers` with
  `transaction outcome unknown: shard 1: transaction not prepared`. The script `lost_primary` has the refusals.
