# One damaged block stopped an only replica if a logged commit read it

**Found by** an independent tester (a model) of damaged tables. After an `Add` to a counter in a damaged block, or the commit of a lock with a damaged stored value, the replica restarted twice a second and served no key.

**Cause.** Apply reads the engine: for a counter, a conflict check, a stored lock value or an outcome. The read interrupted the state machine, which reopened at the same checkpoint and applied the same entry.

**Fix.** A damaged only replica that reopens may skip such a command. Its transaction and keys become unknown, and so do those of each later prewrite of an unknown key. If only a value of a known commit is unreadable,
only that key is. The leader refuses requests for unknown state with `UNAVAILABLE`. The replica takes no checkpoint, so after a transient I/O error it reopens and applies its whole log. Replicas with peers never skip.

**Rejected.** Leaving the transaction locked would refuse later prewrites of the log that had succeeded. Storing the unknown keys in a checkpoint would make a transient error a permanent loss.

**Cost.** The shard is read-only meanwhile, and keeps the effects of its log in memory, even above the budget. Its log and its records of aborts grow without a checkpoint, and its record floor stays where it was.

**Still open.** The undamaged keys cannot be written (`TestOnlyReplicaAcceptsWritesAfterSkippedCommand`). Four designs were examined, and none was built:

- Writes without checkpoints make the memory and the log grow without bound, and each failed read applies that log again. A limit on them only postpones the read-only state.
- A checkpoint that stores the unknown keys only after a checksum mismatch still loses acknowledged writes if the wrong bytes were in the page cache, or if the operator could have restored the table.
- A checkpoint could store the skipped commands with their watermarks, for a later attempt. The safe point and the record floor must then stay below them, so the versions of this shard and the records of all shards would grow without bound under writes.
- A later write could end the unknown state of its key, and so allow checkpoints again. But the skipped transaction may hold a lock on that key, so an intact replay after a transient error could refuse a write that was acknowledged.

[A later fix](bug-failed-read-makes-an-only-replica-read-only.md) removes the most likely way into this state.

**Tests,** with their failures before the fix:

- `TestStateThatSkippedCommandsLeaveReadableIsExact`, which compares with an intact replica, and `TestUnreadableLockValueLeavesOtherKeysReadable`: `space 1 is damaged: simulated checksum mismatch`.
- `TestOnlyCopySkipsEntryThatNeedsDamagedTableUntilDamageEnds`: `no replica serves group 0`, at term 92.
