# An idle worker makes `restore` refuse a new cluster

- Found by an independent tester (a model) of the operator's tools. It is a regression since 2bce71a: `restore` fails with `the cluster is not empty: it holds key "mail/v{p}"`. Nothing is lost, and the documented procedure restores before any application starts.
- Cause: every discovery stores its marker, also for a queue without a key.
- Failed attempt (e4e86e1): the discovery stored the marker only if it found a counter, and was otherwise repeated at the first job that the `Queue` took or counted. The restore then succeeded.
- Why it was undone: an independent tester (a model) of that fix restored a backup of the first version beside such workers. They trusted their discovery of the empty cluster, and claimed 0 of 7 jobs in higher partitions. A monitor counted 10 and then 82 of 81 jobs, and its partial recount made that error permanent.
- Not built: a periodic discovery while the queue is empty. It scans all shards for each idle `Queue`, and still leaves wrong counts for one period. A complete fix needs a sign of the restore in each transaction's snapshot.
- Test: `TestIdleWorkerLeavesAnEmptyClusterEmpty`, an expected failure.
- Ended by [the migration](queue-migration.md), which replaced the discovery.
