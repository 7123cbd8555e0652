# Two queues in one aborted transaction cached an uncommitted partition count

**Found by** an independent tester (a model) of the clients, as a lead.

**How it showed.** The second `Queue` read the count that the first had put. After the abort it never stored the count, so users with a lower count missed its jobs.

**Cause.** The record of which transactions had raised a count was per `Queue`.

**Fix.** That record is per process and key. The cache also separates the counts that claims serve, where an uncommitted one is harmless, from those that let a writer skip its read.

**Test.** `TestOperationsAreAtomic`, subtest "aborted count of two users".
