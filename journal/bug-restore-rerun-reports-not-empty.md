# The rerun of a restore reported failure after it had succeeded

**Found by** an independent tester (a model) of the operator's tools, with SIGINT at random times.

**Symptom.** After an interruption in the last step, `status` advised a rerun. That finished the restore, exited with 1 and advised a new cluster.

**Cause.** The marker key was deleted before the oracle's flag was cleared, so the rerun saw a cluster with keys and no restore.

**Fix.** [One change of state](bug-interrupted-restore-leaves-cluster-open.md) ends a restore, so a rerun succeeds whenever `status` advises it.
The response to that change can still be lost. It therefore leaves `RESTORE_LOADED`, which the run clears once it has printed its summary. A rerun that
finds this phase for its backup says that it wrote nothing, and exits with 0.

Exit code 0 for every restore of the cluster's last backup would be simpler, but would report success to an operator who wants to undo later writes.
A first version cleared the phase before printing. In 5 of 150 runs with SIGKILL at a random time, the killed process had no exit code 0 and its rerun was refused.
In 300 such runs of the present version, every rerun after a run without a summary succeeded, unless an application had written first.

**Tests.** `TestInterruptedRestoreKeepsAcknowledgedWrites` and `TestRerunSucceedsUntilSuccessIsReported` in `internal/backup`.
