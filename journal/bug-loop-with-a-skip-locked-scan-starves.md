# A retry loop without a priority starved if it had a `SkipLocked` scan

**Found by** an independent tester (a model) of the clients. It was a regression of [an earlier fix](bug-rerun-stops-skip-locked-workers.md).

**How it showed.** A loop around `Begin` took an entry and rewrote 8 keys, each with one other writer. It needed 182 to 548 attempts of 40 ms per commit, and did not commit with attempts of 200 ms.

**Cause.** After such a scan, a retry accumulates only the keys of its conflicts. Each attempt of a loop without a priority is a first one, so it reported one key, and then failed on another.

**Fix.** Its report has all of its keys except the entries, as it does without such a scan. The same loop needs 10 to 30 attempts, and 14 at 200 ms. A retry with a priority acquires the same keys as before.

**Test.** `TestLoopWithoutAPriorityReportsAllKeysExceptItsSkipLockedEntries` failed before.

**Cost.** As in c4ec086, the pauses and an inferred entry include the record of the job that the failed attempt had taken. Workers that take that job may wait for them. That was not measured.
