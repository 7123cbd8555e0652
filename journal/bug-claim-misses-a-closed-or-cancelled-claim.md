# `Claim` returned `ErrEmpty` beside the job of a closed or cancelled claim

**Found by** an independent reviewer (a model) of [the confirmation of reservations](reservation-confirmation.md). The cancelled commit was found by a model that tested the fix.

**Symptom.** Another client's `Claim` missed the only job for up to 500 ms after `Close` had returned, and right after 3 of 600 cancelled `Update` calls.

**Causes.**

- `Close` released no reservation of an open transaction.
- The wait for the releases of an ended transaction used the caller's context, so a cancelled call did not wait.
- A cancelled commit returned while its `Abort` was in flight. Its locks had replaced the reservations, and their primary still answered that they were undecided.

**Fix.** `Drain` releases the reservations of all pinned transactions, and waits for the answers. Only a pinned transaction confirms any. The wait at the end of a transaction has its own timeout of 500 ms,
and includes the first `Abort` of a cancelled commit that has made a `SkipLocked` scan. All this is safe because reservations are advisory, and the abort is the same as before.

**Tests.** These failed before: `TestReservationOfAClosedClientCausesNoErrEmpty`, `TestDrainWaitsForTheReleaseOfAnOpenTransactionsReservations`, `TestWaitForReleasesCoversTheAbortOfACancelledCommit`,
and in 2 of 3 runs `TestCancelledClaimCausesNoErrEmpty`. `TestReservationOfADeadClientCausesNoErrEmpty` had used `Close` to stand for a crash. Its client now stays silent instead.

**Cost.** A transaction with a `SkipLocked` scan returns a round trip after the end of its context, or up to 500 ms if a shard does not answer. So does `Close`.

**Limits.** A commit that reports `ErrOutcomeUnknown` is still a concurrent claim, and so is one whose `Abort` takes over 500 ms.

`TestCancelledCommitWhoseAbortIsLostHidesNoEntry` shows the second as an expected failure. No fix exists that lets a cancelled call return: until the `Abort` arrives or the lock expires, the shards have received
the same messages as from a claim that is about to commit. Only a scan that waits for every running claim would be right, which [was tried](empty-scans.md) for pages with entries, and is what `SkipLocked` exists to avoid.
