# A damaged table beside a lost or rolled-back disk stops a shard

**Found by** the simulator, which therefore excludes the combination. **Fixed in part.**

**Cause.** The damaged replica has the longest log and leads, but sends no snapshot. The shard recovers only if the intact replica can catch up from that log.
After a restart, the log began at the checkpoint, although the write-ahead log retains earlier entries. A peer that lagged by a few entries then never caught up.

**Fix.** Replay also indexes the retained entries that lead up to the checkpoint (`internal/multiraft/log_prefix.go`), so a restart no longer shortens a log.
Test: `TestRestartedDamagedReplicaUpdatesLaggingPeerBesideRolledBackDisk`. The scenario `disk-loss` again has a torn log and a damaged table beside a dead node, with the restart marker in place.

**Still open.** The intact replica may lag behind entries that are released, or that the damaged one received as a snapshot. With damage and lost disks in every run, 53 of 1,500 seeds
did not recover before the fix, and 51 after it. In all but 5 and 4 of them, no damaged group had three voters. No seed failed another check. The simulator keeps its exclusion.

Replicas that are all damaged, in different blocks, stop a shard too. Both cases need a snapshot that is assembled from several replicas, which was not built.
Their checkpoints are at different indexes, and a damaged state machine cannot apply entries to reach a common one. A range from an older checkpoint could undo
acknowledged writes, and nothing records which ranges have changed since.

Expected failures: `TestDamagedReplicaBesideRolledBackDiskRecovers`, `TestReplicasDamagedInDifferentBlocksRecover`.
