# A half-rebuilt replica counted as an intact disk

**Found by** independent testers (models) of `recover`, of recorded histories and of earlier leads.

**How it showed.** A replaced disk had received the leader's checkpoint, but not its log, when the leader's node died. `recover` then reported no loss, and lost 880 to 910 of 1,000 writes.
If the second node started on an empty disk instead, the shard resumed by itself without up to 950 writes.

**Cause.** An empty voter that takes part in an election keeps its replica ID. With its first snapshot it stopped being empty, although it still lacked what that ID had acknowledged.

**Fix.** When a leader accepts an empty replica, the end of that leader's log becomes the replica's rebuild target. Until its log reaches it, the replica votes as
an empty one, and no confirmation makes `recover` count it. The target is stored with the snapshot. A new generation voids it [for elections](bug-generation-hides-an-unfinished-rebuild.md), because its voters may include several such replicas.

| option | verdict |
| --- | --- |
| A stored flag. | It needs a durable write before each promotion. Otherwise a power loss turns several complete replicas into empty ones. |
| Compare the log with the node's fence. | A replica that has merely restarted is behind its fence too, so two power losses in a row would stop the group. |

**Tests.** `TestRebuildingReplicaHidesNoSecondLostDisk` elected a leader before the fix, and `TestRecoveryCountsNoRebuildingReplica` got a lossless plan.
`TestModelWithOverlappingWipes` searches two overlapping wipes, and fails without the target.

**Cost.** At first two fields of cluster version 5, and now [one key at every version](bug-rebuild-is-forgotten-before-finalization.md).
