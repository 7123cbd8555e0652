# Damage to both copies of a checkpoint is not survived (open)

**Found by** reasoning about the fixes for [deferred blocks](bug-damaged-deferred-table.md) and the [metadata group](bug-metadata-group-not-assembled.md).

**How it shows.** A replica's store does not open if both copies of a deferred block are damaged, so it needs an intact peer. If both copies of the metadata group's checkpoint are damaged on all nodes, the cluster issues no timestamp.

**Cause.** No readable copy of that state remains, and an earlier state would be wrong.

**Tests.** `TestStoreOpensWithoutBothCopiesOfADeferredBlock` and `TestMetadataGroupWithoutAReadableCheckpointRecovers` are expected failures. The only header of an earlier version's checkpoint, and a sole replica's scans across a damaged block, have no such test. No fix was attempted in this release.
