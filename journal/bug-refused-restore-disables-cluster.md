# A refused restore disabled a cluster that held the marker key

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** An application wrote `\xff\xffprimakv/restore-in-progress`. After a restore was refused, every transaction got `ErrUnavailable`, and no command undid that.

**Cause.** The refused restore copied the existence of that key to the oracle's flag.

**Fix.** The state of a restore is [no longer a key](bug-interrupted-restore-leaves-cluster-open.md), so every key can be stored, backed up and restored.
On a cluster that is already disabled in this way, `restore` of any file is refused and admits the applications again.

**Tests.** `TestNoKeyIsReserved` and `TestUnfinishedRestoreWithMarkerKeyIsMigrated` in `internal/backup`.
