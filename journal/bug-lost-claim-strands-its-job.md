# A claim that a recovery lost in part stranded its job

**Found by** an independent tester (a model) of earlier reports.

**How it showed.** After `recover --accept-data-loss`, 39 of 100 jobs were `Running` without an index entry. No call could requeue, delete or enqueue them.

**Cause.** A job is reachable only through its entry. Operations deleted entries that contradict a record, and nothing created a missing one.

**Fix.** [`Queue.Repair`](queue-repair.md), which the manual and `status` name. That file has the cost.

**Tests.** `TestRepairAfterEveryPartialOperation` loses each of the 352 subsets of the writes of seven operations. It and `TestConcurrentRepairsBesideWorkers` failed with `Migrate` in place of `Repair`.
