# A stalled worker exited on a full disk

**Found by** an independent tester (a model) of the job queue.

**How it showed.** A worker stalled while its job was completed and deleted. Its late commit got "disk full" instead of a conflict or a lost lease. `WaitAndClaim` returned that error, and the examples ended with an exception.

**Cause.** A shard checks for growth before it checks for conflicts and conditions, and the rewrite of a deleted record is growth. The workers took the error for final.

**Fix.** `WaitAndClaim` and the examples pause for 500 ms and claim again. Under a lease, the examples read it, and either report it lost or repeat the commit.
Reordering the shard's checks would not suffice: the lease's condition is on another shard than the record, and either may answer first.

**Tests.** `TestWaitAndClaimRepeatsAfterAFullDisk` and `TestExampleWorkersRepeatAfterAFullDisk` failed before.

**Cost.** A worker whose claims a full disk keeps refusing waits, as in an outage, instead of failing.
