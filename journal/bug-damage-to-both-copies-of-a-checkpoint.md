# Damage to both copies of a checkpoint is not survived (open)

**Found by** reasoning about the fixes for [deferred blocks](bug-damaged-deferred-table.md) and the [metadata group](bug-metadata-group-not-assembled.md).

**How it shows.** A replica's store does not open if both copies of a deferred block are damaged, so it needs an intact peer. If both copies of the metadata group's checkpoint are damaged on all nodes, the cluster issues no timestamp.

**Cause.** No readable copy of that state remains, and an earlier state would be wrong.

**Why a shard's replica cannot open.** A deferred item is not written to its data key, and the checkpoint releases the log entries that wrote it. The undo log holds only the states that writes replaced. So the block and its copy are
the only place on that disk with the latest value. They are also the only list of the block's keys, and any key may be among them, including one that the data keys lack. Every read could therefore miss an acknowledged write, and none may be answered.
With an intact peer, the replica is repaired; without one, only a backup has the data.

That argument does not cover the metadata group. Each node also stores a cluster map, and the shards have their watermarks, so a repair is conceivable. It would have to bound the lost timestamps of the oracle; [an attempt](bug-recover-keeps-an-unreadable-metadata-group.md) did not, and was reverted.

**Tests.** `TestStoreOpensWithoutBothCopiesOfADeferredBlock` and `TestMetadataGroupWithoutAReadableCheckpointRecovers` are expected failures. The only header of an earlier version's checkpoint, and a sole replica's scans across a damaged block, have no such test.
