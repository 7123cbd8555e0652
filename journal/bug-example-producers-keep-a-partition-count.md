# Example producers enqueued into partitions that a restore had removed

**Found by** an independent tester (a model) of the job queue.

**How it showed.** Python and Node.js producers ran through a restore that lowered the stored partition count. No worker claimed 30 to 36 of their 40 jobs, and `GetCounts` omitted them.

**Cause.** They chose partitions by the highest count that they had ever read.

**Fix.** No write depends on the count. A new job goes to partition 0, and a claimed one stays in the partition of its entry.

**Not chosen.** The latest count is still wrong for 10 s. A condition on the count would lock one key in every enqueue. The gateway's IDs are opaque, so the examples cannot [tie the count to a generation](queue-generations.md).

**Test.** `TestExampleProducersSurviveTheLossOfThePartitionCount` failed before, in both languages.

**Cost.** The example producers no longer spread a tenant over several shards.
