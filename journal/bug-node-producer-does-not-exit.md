# The Node.js producer did not exit while the partition count was locked

**Found by** a model, while it tested whether a producer with a slow read of the count strands jobs.

**How it showed.** `worker.mjs enqueue` was still running after 90 s.

**Cause.** Its background read of the count kept the event loop alive. Python's read has a daemon thread.

**Fix.** The program exits after its last enqueue.

**Wrong guess.** Such a producer enqueues into partition 0, but that strands no job: workers serve partition 0 under every count, and `GetCounts` adds up all partitions.

**Test.** `TestExampleProducersExitWhileThePartitionCountIsLocked`.
