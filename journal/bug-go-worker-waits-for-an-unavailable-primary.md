# A Go worker stopped at a claim whose primary was on a dead shard

**Found by** an independent tester (a model) of the clients, as a lead. The Python and Node.js workers had [the same bug](bug-worker-waits-for-an-unavailable-primary.md).

**How it showed.** Two of five nodes were killed during the commit of a claim. `WaitAndClaim` blocked until its context ended, although the next job needed no unavailable shard.

**Cause.** `Update` waits for the outcome of a commit until its context ends, and the documented loop had no deadline, for the claim or for `Complete`.

**Fix.** A claim whose commit takes 500 ms pings the shard of its primary, and is cancelled when a ping times out. The worker turns to other jobs, while a goroutine repeats `Abort`.
If the claim had committed, the next `WaitAndClaim` of that client and tenant returns its jobs, so a job with `MaxAttempts` 1 still runs. The same holds for a claim that its caller's context has interrupted.
The documented loop gives `Complete` the lease's expiry as its deadline.

**Rejected.** A fixed timeout for the claim would also cancel every large claim on a slow link.

**Cost.** The worker is idle for about 6 s. A slow commit sends two pings per second. A job whose claim committed waits for `RequeueStalled` if the process makes no further call.

**Tests.** `TestWaitAndClaimLeavesACommitWhosePrimaryIsUnavailable` failed after 45 s with `transaction outcome unknown: context canceled`. `TestWaitingWorkersGetTheJobsOfAClaimThatCommittedLate` was written with the fix.
