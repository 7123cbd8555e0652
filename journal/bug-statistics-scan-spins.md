# A table that does not open made a node spin and throttled its compactions

**Found by** an independent tester (a model) of disk faults. A node started without one table, or with a zeroed footer in one. While idle, it used 4.5 to 11.3 s of CPU in 10 s.
Under load, its read amplification rose to 75 in 150 s without a write stall. No write was lost.

**Cause.** After opening, Pebble v2.1.7 scans the statistics of all tables (`scanReadStateTableStats`). It reports a failed read as a `BackgroundError` and repeats the scan without a delay.
The engine took each such error for a failed compaction. So it held the slot for 250 ms after each successful one, and the stall for level 0 never applied.

**Fix.** Only `CompactionEnd` marks a compaction as failed. The error handler pauses the scan for 250 ms after each 1 ms of scanning (`internal/engine/pebble_statistics.go`).
It identifies the scan by the stack, because flushes and compactions call the same handler with the database's mutex held. Closing the engine ends the pause.

With the fix, the idle node used 0.22 s of CPU in 10 s. Under load for 180 s, the amplification was at most 41 in samples 15 s apart. Each figure is of one run.

Two alternatives were rejected without an attempt:

- A pause for each error. A scan holds a version of the database, so many damaged tables would keep obsolete ones on disk for long.
- `DisableTableStats`. Pebble needs the statistics to compact deletions.

**Cost.** Until such a table is repaired, the node wakes 4 times a second, and the statistics of new tables and the deletion of obsolete ones wait for the current scan, which includes its pauses.

**Tests.** `TestStatisticsScanPausesBetweenRetries` failed with 5,900 and 8,500 opens per second, and `TestStatisticsErrorIsNoFailedCompaction` failed too.
`TestStatisticsScanCompletesAfterDamagedSpaceIsDropped` checks that the scan still ends.
