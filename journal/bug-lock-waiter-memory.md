# Requests that waited for one lock exceeded the memory limit

**Found by** an independent tester (a model) of the fixes to the transport and the memory limit.

**How it showed.** 8,000 `BatchGet`s of 50 KB each, behind one prepared key, took nodes of 256MiB to 592 and 636 MiB. Without the lock the peak was 141 MiB.

**Cause.** A leader bounded its waiters only by their number, 16,384 per shard, and each retained its request.

**Open.** Expected failure: `TestLockWaitersStayWithinTheMemoryLimit`.
