# A commit whose primary lock a recovery has lost reports an unknown outcome (open)

- Found by an independent tester (a model) of recovery: 7 of 16 calls of `CommitPrepared` returned `ErrNotPrepared`, and 4 locks stayed until their TTL. No data was wrong.
- Cause: the lock check needs the primary record, and a `Commit` without one is refused.
- Rejected: aborting every such `Commit` below the recovery fence. The lost record may have been committed, and finalized on the other shards,
  so a caller that reruns an aborted transaction would apply it twice there. A safe abort must first ask all participants, which a `Commit` does not name.
- Test, an expected failure: `TestCommitThatLostItsPrimaryLockIsAborted`.
