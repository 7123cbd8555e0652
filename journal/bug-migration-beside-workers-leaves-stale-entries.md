# `Migrate` beside a worker left stale entries

**Found by** an independent tester (a model) of the job queue, with a script and as a lead.

**How it showed.** The first release had enqueued 4,000 jobs twice, under two partition counts. After `Migrate` beside a worker, `GetCounts` had 800 to 900 ready jobs too many.
It was also too high if a job was retried to the `ReadyAt` of its stale entry, which takes an artificial clock.

**Cause.** An entry of the current version counted as checked, although the worker could then claim the job through its other entry. The search for duplicates compared only keys of the first release.

**Fix.** The migration runs [the repair](queue-repair.md), which ends only with a snapshot in which each job has one entry. `Repair` also corrects a queue that the previous release has migrated. That file has the cost.

**Test.** Both cases of `TestMigrationRemovesStaleEntriesOfTheCurrentVersion` failed before.
