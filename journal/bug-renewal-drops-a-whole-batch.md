# One unavailable shard made a renewal drop a whole batch

**Found by** a model's reading of the code.

**How it showed.** A claim of two jobs committed late, and then the shard of one job's lease or running entry failed. `WaitAndClaim` returned neither job. Both were left to `RequeueStalled`, which expires a job on its last attempt although it never ran.

**Cause.** One transaction renewed all leases of the batch, and its timeout dropped them all.

**Fix.** After a failure the client checks the shards of the renewal, and the rerun omits the jobs on unavailable ones. Those become late claims again once their shards answer.

**Cost.** The other jobs wait about 6 s if the client has not met the outage yet. One goroutine per such batch runs until the outage ends.

**Test.** `TestRenewalOfABatchPassesAJobOnAnUnavailableShard`, on node processes.
