# The example workers stayed in `Wait` while jobs were due

**Found by** an independent tester (a model) of the clients.

**How it showed.** A worker that started while the partition count was unavailable or locked ran no job of partition 2 in 90 s.

**Causes.** Without the count it watched only partition 0, and each read of the count or the counters blocked it. A `Wait` that includes an unavailable shard also ends with `unavailable`,
which the worker repeated without a limit, so it never read the count again or returned to passed entries.

**Fix.** Those reads run in the background. While the count is unreadable, a worker watches 32 further partitions, and raises its count when one fires. An `unavailable` ends the `Wait`.

**Cost.** Two more connections and short-lived threads in Python. A producer whose first read of the count takes over 1 s uses partition 0 until it ends.

**Tests.** `TestExampleWorkersRunJobsWhileThePartitionCountIsUnavailable`, `TestExampleWorkersRunJobsWhileThePartitionCountIsLocked` and
`TestExampleWorkersRefreshThePartitionCountBetweenUnavailableWaits` timed out after 90 s in both languages.
