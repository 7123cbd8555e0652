# `WaitAndClaim` returned a lease that had already expired

**Found by** an independent tester (a model) of the clients, as a lead. [An earlier fix](bug-claim-stale-clock.md) had left it open.

**How it showed.** With a `LeaseDuration` of 1 s, a claim whose commit waited 1.5 s for a lock returned an expired lease. `RequeueStalled` could give the job to a second worker before the first had started it.

**Cause.** The expiry is written before the commit. The documented loop also ran a batch of 10 jobs one after another and never looked at `Expiry`.

**Fix.** If less than half of `LeaseDuration` remains, `WaitAndClaim` renews the leases in one more transaction, and omits the lost ones. If that is too slow as well, the next renewal adds twice its duration, so the
loop ends. The documented loop runs a batch concurrently, each job with its `Expiry` as the deadline.

**Cost.** One more transaction after a slow commit. The jobs of a renewal that fails for 10 s wait for `RequeueStalled`, and have used an attempt.

**Not changed.** `Claim` takes the time and the transaction from its caller, and so cannot act after the commit. Its `Expiry` is true, and the manual now says to check it.
No fix exists in `Claim`. The expiry is one of the transaction's writes, so it is fixed before the commit starts, and the commit and its response can take any time.
Refusing a late commit would still leave the response. Only a second transaction can extend the lease, and `WaitAndClaim` is that combination. `TestLeaseOfClaimOutlastsItsCommit` is the expected failure.

**Tests.** `TestWaitAndClaimRenewsALeaseThatItsCommitHasUsedUp` failed with `"-493.286096ms" is not greater than or equal to "500ms"`.
`TestRenewalOmitsARevokedLease` and `TestWaitAndClaimEndsWithALeaseDurationBelowItsCommitLatency` were written with the fix.

[A later entry](queue-delivery-bounds.md) extends the proof to every design.
