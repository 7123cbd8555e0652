# `WaitAndClaim` failed in a worker that had been paused

**Found by** an independent tester (a model) of the clients.

**How it showed.** After a pause of 25 s, about a third of the workers got `ErrTxnTooOld`, which ends the documented loop.

**Cause.** The pause outlasted the claim's snapshot, and `Update` does not rerun after that error.

**Fix.** `WaitAndClaim` reruns its claim. If the earlier one did commit, `RequeueStalled` finds its job, as after any stall.

**Test.** `TestClaimIsRerunAfterItsSnapshotExpired`, which injects the error.
