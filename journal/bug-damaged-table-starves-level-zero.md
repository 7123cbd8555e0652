# A busy node never merged the tables above a damaged table in level 0

**Found by** an independent tester (a model) of disk faults. One node with 80 MB of data and one compaction slot had a flipped bit in a new table, and 16 clients overwrote random keys.
Each flush added a sublevel: the read amplification rose from 49 to 208 in 105 s, and the engine to 1,460 MiB. No write was lost.

**Cause.** The [suspension of the failing compaction](bug-damaged-table-stops-compactions.md) relies on compactions within level 0. Pebble's `pickL0` picks one only if it finds
no compaction to the base level, and each flush supplies such compactions in other key ranges. The write stall, which lets compactions catch up, was disabled while any space was damaged
or Pebble avoided the inputs of a failed compaction.

**Fix.** In those states, writes now stall at 40 sublevels while a compaction runs or awaits a slot. Without new writes, only a finite number of compactions can succeed, so the stall ends
even if level 0 stays that deep. Suspended compactions do not count, and none counts while the last one to end has failed, because its retries may never end.

**Measured** with the tester's load, on shared CPUs. Before the fix, the amplification reached 119 in 2 minutes and still rose. With it, the maximum was 42 in two runs of 5.5 minutes, as without damage.
The engine had 650 to 900 MiB, against 370 to 630 MiB without damage. In one run it rose to 1,150 MiB after about 5 minutes and stayed there for the last minute.
The cause of that step was not established.

**Cost.** An overloaded node with a damaged table now stalls writes like one without: in both, less than 1% of the transactions exceeded a timeout of 2 s. A repair waits in the same way.
If a suspended compaction itself holds about 40 sublevels, writes wait for all compactions after each flush.

**Tests.** `TestTablesDoNotAccumulateAboveDamagedTableWhileCompactionsAreBusy` had 164 sublevels before the fix. `TestWritesContinueIfNoCompactionCanReduceLevelZero` shows that the stall ends
beside a suspended compaction and beside a failing one. A first version of the former delayed the creation of tables and passed without the fix, because that also delayed the flushes.
