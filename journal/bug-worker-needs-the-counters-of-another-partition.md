# A Go worker claims nothing while the counters of another partition are unavailable (fixed, with limits)

**Found by** an independent tester (a model) of the clients, as a lead: in a 75 s outage, two Go workers claimed no job of a tenant that the Python and Node.js workers kept serving.
Its workers chose their partition counts at random, and its log has neither those nor the shard count. With 30 shards and a count of 1, its checker shows the same picture. With its default of 12 shards, two runs did not.

**Cause.** The example workers add to the counters of the claimed entry's partition. A Go `Queue` computed the partition from the job ID, its configured count and the stored count that it knew. It chose partition 0 for every job:

- if its configured count was 1. The previous release does that too.
- if it had started while the stored count was unavailable. That was a regression: the previous release also trusted the count that `probeTenant` had found, which can strand a job after a recovery.

If those counters were unavailable, every job seemed to need their shard, and the worker passed all of them.

**Fix.** Only the sum of a tenant's counters is meaningful. If the client knows that the preferred counters are unavailable, `selectCounterPartition` takes those of another partition that `GetCounts` reads:
one below the stored count, or up to a counter that a probe has found, both as read in the transaction's generation. The transaction commits after that read.
`Enqueue` is unchanged, and so is every write outside an outage.

**Considered, not built.** The partition of the claimed entry, as in the examples. A `Lease` does not carry it, so `Complete` would still need partition 0: the worker would run jobs that it cannot complete, and use up their attempts.

**Two gaps of the first fix**, found by an independent tester (a model) of that commit:

- A regression: `Retry`, `RequeueStalled` or a release could write the first entry of a ready partition, and add to the counter of another. `probeTenant` finds a partition by its counter, so it missed the job in a later outage of the stored count.
  Now the entry follows the counters (`selectMovePartitions`), unless it belongs to partition 0, which needs no probe. It follows them only below the stored count: a probed count could strand it after a recovery.
  Test: `TestRetryInAnOutageWritesItsEntryToThePartitionOfItsCounter`.
- A `Queue` that only ran the maintenance never read the stored counts, so it knew no other partition. `selectCounterPartition` now starts a load if it finds no available counters.
  It starts no probe: one for each tenant of a shared partition would compete with the probes of the claims.
  Test: `TestMaintenanceWithoutClaimsUsesTheCountersOfAnotherPartition`.

**Limits.** Each delays a job until the outage ends, and is an expected failure in `TestCallsWithoutClaimsAvoidAnUnavailablePartition`.

- `Retry` and `RequeueStalled` need the one ready partition that they select, even if another is available.
- A client learns of an outage from its claims and its maintenance, so one that only completes jobs waits for the preferred counters.
- A `Queue` that only runs the maintenance finds no other counters if it cannot load the stored counts either.

**Test.** `TestWorkerRunsJobsWhileTheCountersOfAnotherPartitionAreUnavailable` claims, retries and completes in both cases, and checks the counts after the outage. Without the fix, the first claim of each case timed out.
In the tester's checker, the Go workers claimed 0 jobs in an outage of 40 s before the fix, and 66 with its first half, which covers the configured count of 1.

**Cost.** None outside an outage. An entry that follows the counters needs the ready partition of those, and stays there after the outage.
A failed attempt at the tests pinged the shard only once, right after the kill, when its leader could apparently still answer.

**Unrun lead** of an independent tester (a model): because the ready entry follows the counters, a `Retry` can move from an available ready partition to an unavailable one. It had already needed the unavailable counters.
