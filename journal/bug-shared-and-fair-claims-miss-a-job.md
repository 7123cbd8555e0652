# Shared and fair claims reported `ErrEmpty` beside a free job

**Found by** comparing the claim paths of the queue service with the [rules for empty pages](empty-scans.md) and [reservations](reservation-confirmation.md), which were written for `Claim` alone.

**Causes.** A leader waits for the outcomes of all locks only before an empty page, and only for enqueues that precede the snapshot.

- A shared claim took a page as empty once its entries had gone to the other claims of the batch.
- A claim of all tenants took a shard as empty after any page that left no due partition, even one with entries, and dated it by the scan instead of its transaction's snapshot.
- It ignored unconfirmed reservations.

**Fix.** A rotation records what each scan has shown, in three levels, and only an empty page without such a reservation ends a claim.

**A wrong first version** waited for reservations without a bound. A key of another queue inside the index is reserved again by each scan that passes it, so the claim never ended.
A claim now outlasts only the reservations that precede its final pass. A bound of exactly their 500 ms failed 3 of 10 runs, since a leader ends them only at its next sweep, so it is 1 s.

**Also fixed.** A batch of shared claims leased a job twice, under one token, if a recovery had left it two entries. `ClaimBatch` already removed the second.

**Tests.** `TestClaimJobsReportsNoErrEmptyBesideAFreeJob`, `TestClaimsOfOneBatchFindAnAcknowledgedJobBehindTheirPage`, `TestClaimsOfOneBatchLeaseAJobWithTwoEntriesOnce`.
