# The rerun of a restore reported failure after it had succeeded

**Found by** an independent tester (a model) of the operator's tools, with SIGINT at random times.

**Symptom.** After an interruption in the last step, `status` advised a rerun. That finished the restore, exited with 1 and advised a new cluster.

**Cause.** The marker key was deleted before the oracle's flag was cleared, so the rerun saw a cluster with keys and no restore.

**Fix.** [One change of state](bug-interrupted-restore-leaves-cluster-open.md) ends a restore, so a rerun succeeds whenever `status` advises it.
The response to that change can still be lost. It therefore leaves `RESTORE_LOADED`, which the run clears once it has the response. A rerun that
finds this phase for its backup says that it wrote nothing, and exits with 0.

Exit code 0 for every restore of the cluster's last backup would be simpler, but would report success to an operator who wants to undo later writes.
A process that is killed between clearing the phase and exiting has succeeded, and its rerun is refused like any restore into a cluster with keys.

**Tests.** `TestInterruptedRestoreKeepsAcknowledgedWrites` and `TestRerunAfterLostFinalResponseSucceedsOnce` in `internal/backup`.
