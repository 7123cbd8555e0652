# Another implementation of Txn stops at a job on an unavailable shard (open)

**Found by** the developers, as [a limit of a fix](bug-head-job-on-a-dead-shard.md).

**How it shows.** Each `Claim` through a `jobqueue.Txn` that does not wrap the Go client fails at the same head job, although the next one is due. The test's `Txn` refuses the reads of that job.

**Cause.** Only the Go client tells the queue which shards are unavailable.

**Considered, not built.** The queue could pass an entry whose `BatchGet` has failed, which is all that the test needs. But a claim also writes the lease and the running entry on two other shards, and the queue never
sees the `Commit` of such a `Txn`, so the partition would stop at the next such job. Reading those keys first would cost a request timeout per passed job and per return to the head, since the queue cannot tell which jobs share a shard.
A fix needs a method of `Txn` that reports the availability of a key.

**Test.** `TestOtherTxnPassesAJobOnAnUnavailableShard` is an expected failure.
