# A damaged FLUSH_COUNT file kept a cluster's only node from starting

**Suspected by** an independent tester (a model), and reproduced on one node with 400,001 keys.

**Symptom.** With the file zeroed, overwritten or removed, the node refused to start and advised a restore, although all data was intact.
A zeroed or missing `FORMAT` was already rewritten, but not one whose read fails with `EIO`. After a changed digit, the error only asked for an upgrade.

**Cause.** The file only serves to detect a shortened manifest, but its own damage counted as damage of the store.

**Fix.** Each flush also stores the manifest's synced size in the name of the `manifest-end` marker. If the manifest is intact up to that size, the engine rewrites the file
with the count in the database. Otherwise it refuses as before. `EIO` counts as damage for both files, and the error for a newer format says when to delete `FORMAT`.

**Rejected.** Treating a lost file as count 0 would hide a shortened manifest.

**Cost.** None. A directory that only earlier releases have used has no such marker. `docs/operations.md` gives the command that skips the check there.

**Tests.** `TestDamagedFlushCountFileIsRewritten` failed in all 4 cases. With `TestDamagedFlushCountFileHidesNoDamagedManifest`, it replaces the two cases of
`TestOpenReportsDamage` that required the refusal. `TestUnreadableFormatFileCountsAsDamagedOnlyBesideAStore` covers `FORMAT`.
