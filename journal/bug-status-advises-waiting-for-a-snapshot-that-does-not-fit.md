# The status advised waiting for a snapshot that did not fit

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A node returned to a full cluster of one shard, and had no room for a snapshot beside its old replica. `status` said `catching up` and `wait` indefinitely. Only the leader's log named the cause.

**Cause.** The status did not compare the size of a shard with the free space of a member.

**Fix.** It names a member that has made no progress for 10 s, and whose free space is less than the shard's size. The size alone proves nothing, since the log or the rest of a transfer needs less.

**Failed attempt.** With only that change, the problem first appeared after 35 s. The leader measures the snapshot at each heartbeat, and a tick during a measurement counted as a wait for the leader,
which ends a stall. It no longer does after a snapshot that did not fit. The problem then appeared in 30 of 30 calls.

**Cost.** That stall also counts toward `--replace-after` without interruptions. A member on such a disk that needs over 10 s to catch up by the log gets the same advice meanwhile.

**Tests.** `TestStatusNamesASnapshotThatDoesNotFit` and `TestSnapshotThatDoesNotFitIsAStall`.
