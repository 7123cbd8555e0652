# `WaitAndClaim` leased with the time from before its reads

**Found by** an independent tester (a model) of the clients, as a lead.

**How it showed.** After a read had waited 1.5 s for a lock, the call returned a job that was past its `Deadline`.

**Cause.** One reading of the clock bounded the scan, and also decided the deadline and the lease's expiry.

**Fix.** It reads the clock again once it has the jobs.

**Not covered.** The lease still includes the duration of the commit, and of the reads that accompany the writes: the counters of a `Plain` queue, and a partition count that is not cached.

**Test.** `TestWaitAndClaimReadsTheClockAfterItsReads` failed with `the job whose deadline passed during the read is not leased`.
