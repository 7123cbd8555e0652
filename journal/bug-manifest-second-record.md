# A damaged second manifest record silently hid committed keys

**Found by** an independent tester (a model) of the storage.

**Symptom.** After a restart and one flipped bit, a single node started without a warning and served 285,039 of 300,000 keys (74e664e; 282,502 on 2bce71a).

**Cause.** Each start writes a new Pebble manifest. Its first record lists all tables, but only the second has the last sequence number. Pebble takes a damaged record for a torn tail,
so it opened with the initial sequence number, and later entries were invisible. The flush count passed, because a compaction had set its sequence number to 0.
The `manifest-end` marker was consulted only for a missing table or a lost `FLUSH_COUNT`, and a manifest later than the marker counted as complete without being read.
Since d2f3951, that also let a store without `FLUSH_COUNT` open.

**Fix.** Each opening reads the manifest before it changes a file (`verifyManifestEnd`). It must be intact up to the marker. Any manifest but the first must also have two intact records,
which covers an interrupted start and directories of earlier releases. Both bounds name only bytes that were synced earlier, so a crash cannot violate them.

Related gaps, found by the new tests or in Pebble's source, and not seen on real processes:

- An excision returned before the marker covered it, so damage could revert `DropSpace`. It now stores the marker.
- Pebble creates a manifest, creates its marker and removes the old marker under one directory sync. A file system that reorders these leaves no current manifest after a power loss.
  The engine now syncs between them, and removes its own old marker only after the sync.
- Pebble's reader skips a record whose start is zeroed in the last 18 bytes of a block. The check notices the skipped bytes.

**Rejected.** The marker alone misses an interrupted start. Comparing the tables' sequence numbers with the database's would work too, but the marker needs the records read anyway.

**Remaining.** Until its first start with this release, a directory has no marker. Damage to edits after its last `Flush` then looks like a crash before them. No flushed key is hidden,
but a space that was dropped after that `Flush` can return.

**Raft log.** By reading, it lacks this mistake: its manifest is one checksummed record, and each opening compares the tail with the durable end. See `bug-truncated-only-log.md` for that check's limits.

**Cost.** Two directory syncs per new manifest, at most one per excision, and one more read of the manifest per start. No format changes.

**Tests.** `TestManifestDamageAfterEachCrashPointLosesNoDurableData` takes four crash images before each write operation of flushes, compactions, an excision, restarts and rotations.
It opens each intact, and with each record damaged or truncated, with and without the marker. It and `TestManifestRecordNearEndOfBlock` failed before the fix.
`TestTornEditOfSeveralBlocksIsNoDamage` guards against false refusals. The tester's scripts pass on one and on three nodes.
