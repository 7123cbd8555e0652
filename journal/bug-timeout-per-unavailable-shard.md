# A client waits one timeout for each unavailable shard (fixed for workers)

**Found by** an independent tester (a model) of the clients, [as pauses of workers](bug-workers-pause-behind-passed-jobs.md).

**How it showed.** With 2 of 5 nodes stopped, workers passed the jobs of a shard only after a request to that shard had timed out. Consecutive reads of two such shards take 10 s to fail.

**Cause.** A client learned of an outage for each shard separately.

**Fix.** Once a shard has left its ping unanswered after a failure, the client also pings each shard that has no majority without that shard's nodes. Workers pass the jobs of those that do not answer within 500 ms.

**Rejected designs.** Pinging all shards would make each of thousands of clients connect to every node. Letting the further pings spread in turn would never end on a link with a round trip above 500 ms.

**Cost.** One ping per related shard and outage. Shards that depend on other failed nodes can still cost another timeout.

**Open for other calls.** Each read waits its own 5 s, also for a shard that is known to be down. A shorter wait would fail calls that succeed today because their shard returns in time, and a plain read, unlike a worker, has no other key to turn to.
Take two runs that are equal until the second read has waited for some time below 5 s. In one the nodes stay down, and in the other they return then. A client cannot tell them apart, so any rule that fails the first read
sooner also fails the second, whose shard is available within the timeout. A caller that prefers the early failure has its context's deadline.

**Tests.** `TestWorkerFindsAllShardsOfAnOutageWithItsFirstFailure` failed before the fix. `TestClientWaitsOneTimeoutForAllShardsOfAnOutage` has the reads, and is an expected failure.
