# A pause lengthened later leases by twice its duration

**Found by** an independent tester (a model) of the job queue.

**How it showed.** With a `LeaseDuration` of 1 s, a worker that had paused for 20 s got a lease of 41 s for a later job.

**Cause.** After a lost lease, the call adds twice the elapsed time to its next one, so that it ends on a slow cluster. One measurement cannot tell a pause from a slow cluster.

**Fix.** Each used-up lease at most doubles the length of the next. One pause gives 2 × `LeaseDuration`, and a cluster that stays slow still gets any length.

**Not chosen.** A reset after a wait leaves the bug for a job that is due at once, and workers that compete on a slow cluster might never keep a lease.

**Test.** `TestPauseDoesNotLengthenTheNextLease` failed with 41 times the duration.

**Cost.** If commits take n times `LeaseDuration`, a call loses about log2(n) leases instead of one. None counts as an attempt.
