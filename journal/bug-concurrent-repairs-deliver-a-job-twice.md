# Two concurrent `Repair` calls made a batch deliver a job twice

- Found by an independent tester (a model) of the queue fixes, before any release. After a recovery with data loss, two processes called `Repair` beside batch workers. 24 to 63 of about 1,800 jobs with `MaxAttempts` 1 were delivered twice, with the same fencing token.
- Cause 1: each run added the missing `Ready` entry under a key with its own clock reading, so the runs neither conflicted nor saw each other.
- Cause 2: a batch compared all its entries with the records as they were before the batch, so both entries of a job were valid.
- Fix: the key of a repaired entry is a function of the record, and `Repair` reads it before it adds it. That also protects workers of the previous release. A batch deletes a further entry of a job that it already holds.
- Both are needed: a duplicate also arises without `Repair`, if a recovery loses a claim's deletion of the entry and a release then restores the job's `ReadyAt` (by reading, not run).
- Runs that differ in `Config.Partitions` can still add one entry each. These are in different partitions, so the first claim makes the other stale, and the next audit removes it.
- Tests: `TestRepairsWithTheSameAuditAddOneReadyEntry` and `TestClaimBatchRemovesTheSecondEntryOfAJob`. Both failed before the fix. `TestConcurrentRepairsBesideWorkers` had missed it, because it claims one job at a time and checks only the final state.
- Cost: one more read per repaired `Ready` entry, and one map per batch. Throughput was not measured.
