# A replica that could not be repaired kept the node's log from being released

**Found by** the author of the confinement of damage (`table-damage.md`). With a retention of 2,000 bytes, a node retained 136,088 after 3,000 writes to another group.

**Cause.** All replicas of a node share one log, which is released from its start. A damaged replica takes no checkpoint, so it needs its oldest record forever.

**Fix.** It copies the entries above its checkpoint to the end of the log (`internal/multiraft/log_copy.go`), as a group without a quorum already did with its uncommitted ones.
They can be as large as the retention, so it writes them in chunks. A record replaces the log from its first entry onward, so a crash after a chunk would have dropped the later entries.
Replay therefore skips a chunk whose entries it has. Only a chunk ends below its own commit index, so the record needs no new field.

**Cost.** While a replica is damaged, its copies write at most about as much as the rest of the node. An idle node copies nothing.

**Tests.** `TestUnrepairableReplicaRetainsBoundedLog`, `TestCrashDuringLogCopyLosesNoEntry`.
