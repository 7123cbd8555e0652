# A client waits one timeout for each unavailable shard (open)

**Found by** an independent tester (a model) of the clients, [as pauses of workers](bug-workers-pause-behind-passed-jobs.md).

**How it shows.** With 2 of 5 nodes stopped, consecutive reads of two shards that both need those nodes take 10 s to fail. Workers pass the jobs of a shard only after such a failure. The test has the reads, not the workers.

**Cause.** A client learns of an outage for each shard separately.

**Test.** `TestClientWaitsOneTimeoutForAllShardsOfAnOutage` is an expected failure.
