# An interrupted `recover` hid an unfinished rebuild from the next one

**Found by** a reader (a model) of the fixes to `recover`, as a lead. It is shown only by a test.

**Symptom.** A recovery of three nodes reaches only a half-rebuilt one. Its source is then lost. The second recovery, of the half-rebuilt node and a lagging one, reported no loss, and lacked acknowledged writes.

**Cause.** A new generation voided the rebuild target. The lagging node proves that this generation has not served, so the plan judges both logs by the voters of the earlier one, in which the target still matters.

**Fix.** A new generation voids the target only for elections. For a recovery, it holds until the log passes it, which the first entry of that generation does.

**Cost.** Until then, `recover` does not count that replica, even beside a source that has all entries.

**Test.** `TestSecondRecoveryCountsNoReplicaThatWasRebuildingAtTheFirst` got a lossless plan before the fix.
