# `WaitAndClaim` returned a job after its `Deadline`

**Found by** an independent tester (a model) of the clients. [The fix that keeps late claims](bug-go-worker-waits-for-an-unavailable-primary.md) had caused it.

**How it showed.** A claim committed after its call had ended. The next call started 10 s after the job's `Deadline`, renewed the lease and returned the job.

**Cause.** The last step of `WaitAndClaim` checked the age of each lease, but not the job's deadline.

**Fix.** `WaitAndClaim` makes the overdue jobs of a late claim, or of a batch that needs a renewal, `Dead` in a background transaction. If that fails, `RequeueStalled` does it.

**A wrong first fix.** It expired every overdue job in the transaction that renews leases, also after an ordinary claim. A second tester (a model) ran a worker behind a backlog with deadlines:
more jobs became overdue during each commit, so that 11,679 became `Dead` and none was returned. An unavailable shard of the `Dead` index also cost the whole batch its attempt.
`Deadline` is the latest time of a claim, so an ordinary claim keeps its jobs.

**An incomplete second fix** only omitted the overdue jobs of a late claim. A third tester (a model) got a job from a renewal 8 s after its deadline, and saw an omitted one stay `Running`.

**A third fix waited for that transaction.** A fourth tester (a model) showed that in an outage it held the batch for 10 s, in which a healthy job lost its only attempt.

**Cost.** An overdue job has an attempt that never ran.

**Tests.** Both cases of `TestWaitAndClaimExpiresTheOverdueJobOfALateClaim` failed with `should have 1 item(s), but has 2`. `TestClaimKeepsTheJobsWhoseDeadlinePassesDuringItsCommit` failed on the first fix,
`TestRenewalExpiresAnOverdueJob` on the second, and `TestBlockedExpiryDoesNotDelayTheOtherJobsOfItsBatch` on the third.
