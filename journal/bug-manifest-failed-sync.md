# A failed sync of the log's manifest and a power loss left no usable store

**Found by** an independent tester (a model) of disk faults, on ext4 over a device that failed one write. The node stopped, was restarted and acknowledged more commits.
After a power loss, it reported `MANIFEST does not list segment` at every start.

**Cause.** After a failed `fsync`, Linux keeps the new content in a page that it marks clean. Recovery read the manifest from that page and only synced it, which wrote nothing.

**Fix.** Recovery writes the manifest again before it syncs it, once the log is verified and before it deletes released segments. The last segment was already rewritten,
and the other small files are replaced by a rename.

Pebble's manifest was suspected too, since its opening deletes the tables that an unsynced edit has made obsolete. That guess was wrong: the opening first replays
an empty log file, and the resulting flush writes and syncs a new manifest. A rewrite was built and removed again, because its test passed without it.

**Tests.** `TestOpenRewritesManifestAfterFailedSync`; `TestOpenPersistsManifestBeforeItDeletesTables` guards Pebble's behaviour.
