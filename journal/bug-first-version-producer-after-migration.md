# Jobs of a first-version producer in a new partition were never found

**Found by** a review (by a model) of replaced tests. It was [a recorded limit](queue-migration.md#limits).

**How it showed.** After the migration, a gateway program with the first release's layout enqueued into a partition above the stored count. No worker claimed that job, and `GetCounts` gave 2 of 3.

**Cause.** Such a program stores no count, and nothing looked for its counters once the marker was set.

**Fix.** `RequeueStalled` for partition 0 looks for them in the background, at most once per 10 s, and stores the counts. `Repair` does so too.

**Not chosen.** That scan in every worker's refresh, or in `GetCounts`, would make `ErrEmpty` and every count depend on all shards. So `GetCounts` omits the first jobs of such a partition until the maintenance has come round.

**Test.** `TestMaintenanceFindsANewPartitionOfTheFirstVersion` failed before.

**Cost.** One scan request to each shard per 10 s, from each process that maintains partition 0.
