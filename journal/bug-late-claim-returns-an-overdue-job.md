# `WaitAndClaim` returned a job after its `Deadline`

**Found by** an independent tester (a model) of the clients. [The fix that keeps late claims](bug-go-worker-waits-for-an-unavailable-primary.md) had caused it.

**How it showed.** A claim committed after its call had ended. The next call started 10 s after the job's `Deadline`, renewed the lease and returned the job.

**Cause.** The last step of `WaitAndClaim` checked the age of each lease, but not the job's deadline.

**Fix.** That step makes an overdue job `Dead`, in the transaction that renews the others. This also covers a deadline that passes during a slow commit.

**Cost.** One more transaction in that case. Such a job has an attempt that never ran.

**Test.** Both cases of `TestWaitAndClaimExpiresTheOverdueJobOfALateClaim` failed with `should have 1 item(s), but has 2`.
