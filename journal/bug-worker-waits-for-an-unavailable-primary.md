# An example worker stopped at a commit whose primary was on a dead shard

**Found by** a run of the test suite. `TestExampleWorkersLeaveAJobWhoseCommitNeedsAnUnavailableShard/claim/python3` failed, and then failed in 3 of 16 repetitions.

**How it showed.** After a `Commit` got `unavailable`, the worker repeated `Abort` for the rest of the outage, and ran no other job.

**Cause.** The gateway draws a default primary on a shard that has answered in the last second. If that shard then fails, nobody can learn the outcome until it returns,
so `unavailable` is the right answer. The Python and Node.js workers waited for the outcome without a limit. A first guess, probes that time out under load, was wrong.

**Fix.** A claim, heartbeat or end of an attempt waits for its outcome only until the lease has expired. The worker then takes the next job. An enqueue still waits.
All 48 repetitions of the failed test then passed; 8 of them took 34 to 39 s instead of 7 to 15 s.

**Cost.** The worker is idle for one lease duration. A claim that had committed uses up an attempt, as after a crash of the worker. `LeaseLostError` in an outage no longer implies that nothing was written.

**Test.** `TestExampleWorkersLeaveACommitWhosePrimaryIsUnavailable` puts the primary on the dead shard. Before the fix, its four cases failed with `timeout after 1m30s waiting until the second job is finished`.
