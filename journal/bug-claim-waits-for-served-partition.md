# `Claim` kept waiting for an unavailable partition of a higher count

- Found by an independent tester (a model) of the clients. With a stored count of 8, a configured count of 1 and 2 of 6 nodes killed, a worker claimed 32 and 43 of 1,000 jobs in 60 s.
- Cause: the outage filter covered the shards of a job's other keys, but not that of the scanned partition, which each claim chooses at random among those that it serves.
- Fix: `passUnavailablePartitions` has the client ping that shard after a failure, and omits the partition until it answers. If all served partitions are unavailable, the claim fails as it does with one partition.
- Result of the tester's script: 489 jobs and then `ErrEmpty` in 32 s, with 3 failed attempts.
- Cost: a few allocations per partition, only for claims that serve several.
- Test: `TestClaimPassesAnUnavailablePartitionOfAHigherCount`. Before the fix it timed out with 12 of 20 jobs.
