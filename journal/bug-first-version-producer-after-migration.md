# Jobs of a first-version producer in a new partition were never found

**Found by** a review (by a model) of replaced tests. It was [a recorded limit](queue-migration.md#limits).

**How it showed.** After the migration, a gateway program with the first release's layout enqueued into a partition above the stored count. No worker claimed that job, and `GetCounts` gave 2 of 3.

**Cause.** Such a program stores no count, and nothing looked for its counters once the marker was set.

**Fix.** `RequeueStalled` for partition 0 looks for them in the background, at most once per 10 s, and stores the counts. `Repair` does so too.

**Not chosen.** That scan in every worker's refresh, or in `GetCounts`, would make `ErrEmpty` and every count depend on all shards. So `GetCounts` omits the first jobs of such a partition until the maintenance has come round.

**Test.** `TestMaintenanceFindsANewPartitionOfTheFirstVersion` failed before.

**Cost.** One scan request to each shard per 10 s, from each process that maintains partition 0.

**Failed attempt.** `Claim` ran the discovery before it returned `ErrEmpty`. `TestClaimFindsANewPartitionOfTheFirstVersionWithoutMaintenance` then found its job. But on 5 nodes with 20 shards, an empty `Claim` took 2.4 ms instead of 0.8 ms (means of 200, busy CPUs).
With unrelated shards unavailable, it failed at its deadline of 8 s, twice, instead of returning `ErrEmpty` in 73 ms and 0.6 ms. It was undone. No variant avoids that: such a producer may write its job on any shard and nothing elsewhere,
so an answer that excludes such a job needs all shards.
