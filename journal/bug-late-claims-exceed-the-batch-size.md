# `WaitAndClaim` merged late claims into a batch that was too large

**Found by** a model's reading of the code.

**How it showed.** `WaitAndClaim` returned 12 jobs of 1,000 KiB from several late claims. `CompleteIf` of that batch failed with `transaction is too large`.

**Cause.** `lateClaimTable` kept one list of jobs per tenant and client, and limited only their number.

**Fix.** It keeps each claim's batch separate, and a call takes jobs from one.

**Cost.** Several small late claims need one call each.

**Test.** `TestLateClaimsStayWithinTheSizeOfABatch`.
