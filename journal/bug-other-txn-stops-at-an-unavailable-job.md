# Another implementation of Txn stops at a job on an unavailable shard (open)

**Found by** the developers, as [a limit of a fix](bug-head-job-on-a-dead-shard.md).

**How it shows.** Each `Claim` through a `jobqueue.Txn` that does not wrap the Go client fails at the same head job, although the next one is due. The test's `Txn` refuses the reads of that job.

**Cause.** Only the Go client tells the queue which shards are unavailable.

**Test.** `TestOtherTxnPassesAJobOnAnUnavailableShard` is an expected failure.
