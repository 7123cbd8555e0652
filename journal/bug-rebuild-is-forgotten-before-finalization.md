# Before `upgrade finalize`, a restart hid an unfinished rebuild

**Found by** an independent tester (a model) of the fixes to `recover`. It is the rest of [bug-rebuilding-replica-counts-as-intact.md](bug-rebuilding-replica-counts-as-intact.md).

**Symptom.** At cluster version 4, a half-rebuilt node restarted beside a dead one. The operator confirmed it truthfully, `recover` reported no loss, and 721 to 881 of 1,000 writes were gone.

**Cause.** The target of a rebuild was a field of the replica's state, and stored only from version 5, because the previous release stops at an unknown field.

**Fix.** At every version, the target has its own key in the replica's space, and is written in the batch that installs the snapshot. The key starts with byte 0, so the previous release
stores it twice, omits it from snapshots and deletes it with the space, but never reads it. After a rollback and a second upgrade, it is either still true, or below the end of the log, where it has no effect.

**Limit.** A snapshot that the previous release installs has no target. The condition of `--confirm-current` therefore still excludes a node that has not been ready since it started empty.

**Tests.** `TestRestartAtVersion4KeepsTheEvidenceOfARebuild` had been an expected failure. `TestRebuildingReplicaHidesNoSecondLostDisk` now restarts the node at version 4 too, and elected a leader before the fix.

**Cost.** One small key for a rebuilt replica.
