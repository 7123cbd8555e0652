# `recover` of the metadata group lost an earlier recovery of a shard

**Found by** a model that fixed `recover`, by reasoning, and reproduced on simulated nodes.

**How it showed.** A metadata replica is down while a shard is recovered, and is later recovered itself.

- The shard's dead node and former host then got timestamps again, and served the value from before an acknowledged write.
- A primary's shard that had been down during the broadcast never got the recovery fence, and committed a transaction whose other lock was lost.

**Cause.** The shard's epoch and the fence were only in the metadata group's log, and `beginEpoch` rebuilt neither.

**Fix.**

- The epochs are part of the cluster map, and a forced metadata leader continues from the newest map of any reachable node. Each replica also reports
  its shard's announced epoch, which covers nodes that return later.
- A forced election of the metadata group raises the recovery fence to the new `OracleFloor`, which exceeds every lost fence. Reports get no watermarks until that is committed.
- The check for an unfinished restore ignores a shard leader from before the announced epoch, which it took for one that had lost nothing.

**Options not taken.** Reports alone miss the case that matters most, in which the recovered replicas are down. The epoch of a replica's last entry
needs no new field, but that entry may not be synced, and its epoch would then supersede every log of the shard.

**Cost.** Each announcement is a new map version, which all nodes store, and the map keeps one entry per recovered shard. After a recovery of the metadata group alone,
the commit of an older transaction takes one more round trip and needs all of its shards.

**Still open.** If every node that has seen the epoch is down during the metadata group's recovery, the two stale replicas serve until a recovered replica returns.
While all of these nodes stay down, no participant can tell that run from one without the first recovery, as in bug-stale-majority-after-recover.md. An uninvolved node that
returns could supply the epoch, but replaces its map instead. Expected failure: `TestMetadataGroupRecoveredWithoutAShardEpochRefusesTheStaleMajority`.

**Tests.** Both cases of `TestRecoveredMetadataGroupRefusesAShardMajorityFromBeforeRecover` failed with `Should be empty, but was old`.
`TestCommitDoesNotOvertakeARecoveryFenceThatTheMetadataGroupHasLost` failed with `expected: 3, actual: 2`, that is, committed instead of aborted.
`TestRestoreCheckIgnoresAShardLeaderFromBeforeItsAnnouncedEpoch` failed with `expected: 3, actual: 0` (a timestamp instead of `UNAVAILABLE`).
