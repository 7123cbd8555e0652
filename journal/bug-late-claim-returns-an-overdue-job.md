# `WaitAndClaim` returned a job after its `Deadline`

**Found by** an independent tester (a model) of the clients. [The fix that keeps late claims](bug-go-worker-waits-for-an-unavailable-primary.md) had caused it.

**How it showed.** A claim committed after its call had ended. The next call started 10 s after the job's `Deadline`, renewed the lease and returned the job.

**Cause.** The last step of `WaitAndClaim` checked the age of each lease, but not the job's deadline.

**Fix.** `WaitAndClaim` omits the overdue jobs of a late claim. `RequeueStalled` makes them `Dead` once their leases expire.

**A wrong first fix.** It expired every overdue job in the transaction that renews leases, also after an ordinary claim. A second tester (a model) ran a worker behind a backlog with deadlines:
more jobs became overdue during each commit, so that 11,679 became `Dead` and none was returned. An unavailable shard of the `Dead` index also cost the whole batch its attempt.
`Deadline` is the latest time of a claim, so an ordinary claim keeps its jobs.

**Cost.** Such a job has an attempt that never ran, and counts as `Running` until its lease expires.

**Tests.** Both cases of `TestWaitAndClaimOmitsTheOverdueJobOfALateClaim` failed with `should have 1 item(s), but has 2`. `TestClaimKeepsTheJobsWhoseDeadlinePassesDuringItsCommit` failed on the first fix.
