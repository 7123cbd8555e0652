# A failed sync of the log's manifest and a power loss left no usable store

**Found by** an independent tester (a model) of disk faults, on ext4 over a device that failed one write. The node stopped, was restarted and acknowledged more commits.
After a power loss, it reported `MANIFEST does not list segment` at every start.

**Cause.** After a failed `fsync`, Linux keeps the new content in a page that it marks clean. Recovery read the manifest from that page and only synced it, which wrote nothing.

**Fix.** Recovery writes the manifest again before it syncs it, once the log is verified and before it deletes released segments. The last segment was already rewritten,
and the other small files are replaced by a rename. Pebble's manifest had the same fault: see [bug-engine-manifest-unsynced.md](bug-engine-manifest-unsynced.md).

**Test.** `TestOpenRewritesManifestAfterFailedSync`.
