# A node releases a damaged log segment

**Found by** two independent testers (models) of `recover`; see [the earlier fix](bug-recover-trusts-an-unverified-copy.md).

**Symptom.** After `recover` had left a shard one copy, a learner needed a damaged log record. The leader stopped and moved the only copy aside, although it had applied that record.

**Cause.** Each damaged read was fatal, on the assumption that peers can rebuild the node.

**Fix.** The log remembers the damage that `TryRead` or `Verify` finds, and ends that segment. At the next tick, all replicas take a checkpoint and truncate their logs through the segment,
which the usual path then releases. The learner gets a snapshot. `internal/multiraft/log_damage.go` has the conditions:

- Only a read for a follower uses `TryRead`, and only for an applied entry. `Verify` runs only for `recover`.
- The first version also required a group of fewer than three voters on the node, which [missed a case](bug-old-copies-count-as-redundancy.md).
- A replica with damaged tables is not hurried, because it can take no checkpoint, and a copy of its log could read the damaged record.

**Why it is safe.** It is an early compaction. No entry goes before a checkpoint covers it or it is copied, and no term or vote before the flushed checkpoint or a later record has it.
After a crash before the release, the log does not open, so the node restarts as one with a lost disk, exactly as if the damage had stayed unread.

**Rejected.** Skipping the record without the release: the node would keep acknowledging into a log that it knows will not open.

**Tests.** `TestOnlyCopyOutlastsADamagedLogRecord` failed before in both cases. The testers' scripts on real processes keep all 1,610 keys, and the shard beside a spare node. The simulator's log has no damaged records, so its seeds only show that nothing else has changed.
The test's first version expected the only replica to serve after a restart without a second `recover`, which the manual does not promise. Its second took an answer of `/readyz` for the end of that restart, and failed under load.

**Cost.** One checkpoint of each replica, and snapshots for lagging followers. The first `recover` still exits with 1 for the damage, and a repeated one succeeds.

**Limits.** The node still stops, with its store [in place](bug-recovery-source-is-moved-aside.md), for a damaged manifest, a deleted segment, a restart before the release, or a record whose entry is not applied or whose replica has damaged tables.
A replica that can take no checkpoint delays the release. `Verify` stops at the first damaged segment, so each further one takes another `recover`. Pebble has no call that writes a new manifest, and that repair was not attempted.
