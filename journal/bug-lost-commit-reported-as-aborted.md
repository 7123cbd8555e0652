# After an accepted loss, an acknowledged commit was reported as pending, and then as aborted

**Found by** an independent tester (a model) of `recover`.

**How it showed.** The only survivor had missed a commit. `GetOutcome` gave pending, and `Abort` gave aborted.

**Cause.** A lossy shard treated a missing primary record as unknown only beside a damaged shard, or behind another shard's horizon.
The search for the same mistake found two more: the settlement aborted a surviving primary lock whose commit may have been lost, and a deposed leader's abort in the source's log counted as the outcome.

**Fix.** On a lossy shard, all three give `ErrTxnTooOld` within the reported range. See [accepted-loss.md](accepted-loss.md), also for the cost.
Giving that answer for every earlier transaction was rejected at cluster version 5, because outcomes below the range are still promised.

**Tests.** `TestLostCommitHasAnUnknownOutcome`, `TestLostCommitOfASurvivingLockHasAnUnknownOutcome` and `TestUnreplicatedAbortOfACommittedTxnHasAnUnknownOutcome` failed before the fix.
The random settlement test now requires that no acknowledged commit is reported as aborted.
`TestCommitPreparedWithoutItsPrimaryLockReleasesTheOthers` had expected an abort, although the lost entries could have held the commit.
