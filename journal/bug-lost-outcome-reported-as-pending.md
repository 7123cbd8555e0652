# A transaction whose outcome a recovery had lost was reported as pending

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** after a lossy `recover`, `GetOutcome` and `GetStatus` answered pending for applied commits, while `Commit` and `Abort` answered `out_of_range`.
- **Cause:** `answerQuery` took a missing primary record for a transaction that had not started to commit. Only decisions searched the other shards.
- **Fix:** `GetStatus` and `Resolve` set `detects_lost_outcome`. Below the recovery fence, the leader then runs the search of an `Abort`, decides nothing,
  and answers `ErrNotPrepared` where that would. The status requests of shards and of running commits are unchanged.
- **Cost:** such a request asks every shard, and fails with `ErrUnavailable` if one does not answer and no other has evidence of a commit.
- **Test:** `TestStatusAfterForcedElectionIsPendingOnlyIfAnAbortCanDecide`.
