# An interrupted restore left the cluster open, and its rerun overwrote acknowledged writes

**Found by** an independent tester (a model) of the operator's tools, with SIGINT at random times.

**Symptom.** The command said that the cluster refuses applications, but a `put` succeeded, and the rerun replaced its value.

**Cause.** The state of a restore was in two places: a marker key, and a flag of the oracle that a second step copied from it. A rerun took
the marker as proof that the flag had been set.

**Fix.** The marker key is gone. The metadata group holds the phase, the backup's checksum and the run, and changes them by compare-and-swap
together with the oracle's flag. A rerun skips the check for keys only in `RESTORE_LOADING`, which follows a check behind the fence.
A command whose request for such a change has no response says that the cluster *may* refuse applications.

A restore that was unfinished in data directory format 2 is continued from its marker (`internal/backup/marker.go`).

**Cost.** Each batch reads the state from the metadata leader, with a confirmation of leadership, in place of the marker's read and validation.

**Tests.** `TestInterruptedRestoreKeepsAcknowledgedWrites` cancels before each step. `TestUnfinishedRestoreWithMarkerKeyIsMigrated`,
`TestDelayedRestoreStateChangesNothing` and `TestRestoreStateIsCompareAndSwap` cover the state.
