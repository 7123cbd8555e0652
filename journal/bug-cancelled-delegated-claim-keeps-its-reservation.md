# A cancelled delegated claim returned before its release

**Found by** an independent tester (a model) of the job queue's fixes.

**How it showed.** The context of a lightly loaded client ended during the commit of a claim, and `Update` returned `ErrOutcomeUnknown` at once. Another client aborted the transaction, and its `Claim` returned `ErrEmpty` beside the job in 17 to 19 of 20 trials, with a link delay of 40 ms.

**Cause.** A delegated or one-phase commit is shared, so `commit.cancel` sends an `Abort` and reports at once. Only the response releases the reservations, and `WaitForReleases` did not count that request.

**Fix.** `abortShared` counts its `Abort` as a release if the transaction holds reservations and the primary's shard seems reachable. The response starts the releases before it ends that count. No request or outcome changes.

**Cost.** Such a cancellation takes two round trips, and at most the documented 500 ms.

**Tests.** `TestWaitForReleasesCoversTheAbortOfACancelledDelegatedCommit`, `TestWaitForReleasesCoversTheAbortOfACancelledOnePhaseCommit`.
