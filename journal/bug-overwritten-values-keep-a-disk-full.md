# The rerun of a restore filled disks that fit the backup

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** 105 MiB were restored onto three disks of 300 MiB, with one SIGINT. Each of three reruns exited with 7, and the cluster stayed closed. The nodes held 135 to 151 MiB of tables.

**Causes.** A rerun overwrote every key of the earlier run. The engine [removed overwritten values](full-disk.md) only below 2/3 of the reserve, but inserts are refused below all of it.
Between the two, no write remained that would cause a compaction. It also ignored level 0. The tester's guess that nothing removes such values was wrong.

**Fix.** A rerun reads each batch, and writes only the keys that lack the backup's value. The engine starts to merge its levels below the reserve. It includes the tables of level 0 that
exist at that moment, and continues above the reserve, so that the next few inserts are not refused again.

| rejected, without an attempt | reason |
| --- | --- |
| Only the merge | It leaves a table that is below 1/16 of those under it, so a rerun would still need more space than one run. |
| A merge from twice the reserve on | A small disk is always there, and each manual compaction can force a flush. |
| Any table of level 0 | Under load, those flushes would keep the merge running. |

**Result.** One run each. The tester's script, interrupted at 98%, and a killed restore of a full source succeeded at the first rerun, in 1 and 5 s.
After 2,200 overwrites of equal size, four idle nodes kept 3 to 6 MiB more than before them, instead of 25 to 30.

**Cost.** A rerun reads every key of the shards that are not finished. A node below its reserve rewrites up to 16 bytes for each byte above the last level, even if that byte hides nothing.
Overwritten values can still cause refusals until the merge, which starts within 10 s unless a snapshot is being sent.

**Tests.** `TestRerunWritesNoKeyThatIsAlreadyRestored`, `TestFullDiskRemovesValuesThatLevel0Overwrites` and the case `full` of `TestFullDiskRemovesOverwrittenValuesWithoutFurtherWrites`. Each failed before the fix.
