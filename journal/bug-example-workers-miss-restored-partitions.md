# Waiting example workers never found a restored queue of the first version

**Found by** an independent tester (a model) of the job queue.

**How it showed.** Workers that had started on an empty cluster served only partition 0 after a restore, and left 50 of 52 due jobs.

**Cause.** Their discovery of partitions ended with its first success, which the empty cluster gave.

**Fix.** They read the migration's marker with the partition count, and repeat the discovery unless it shows that the counts are stored. The Go maintenance [stores them too](bug-first-version-producer-after-migration.md).

**Test.** `TestWaitingExampleWorkersFindARestoredQueueOfTheFirstVersion` failed before, in both languages.

**Cost.** Until a Go program has claimed or counted jobs of the queue, each example worker sends one scan to every shard per 10 s.
