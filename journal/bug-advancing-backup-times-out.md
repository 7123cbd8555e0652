# A backup beside a write load timed out although it advanced

**Found by** a developer (a model), from an independent tester's (a model) lead that a page of a scan at an old snapshot costs time in proportion to the newer versions.
Beside `primakv bench jobqueue` on a node with 256 MiB, `primakv backup --timeout 8s` failed with `read shard 1: context deadline exceeded`.

**Cause.** `--timeout` is the time without progress, but it covered a whole block of 1 MiB. Any number of keys that are newer than the snapshot may lie within a block, and the pages that pass them are empty.
After a transient error, the scan also restarted at its last entry and passed those keys again.

**Fix.** The timeout restarts with each page that advances the scan, and a retry starts where the last page ended. Started together with the failing backup, the fixed one finished in 114 s.

**What remains.** Such a backup is slow, because an older version on disk costs the read of an undo chunk. One of the same size took 1.3 s without load.
`primakv scan` had [the same bug](bug-advancing-scan-times-out.md).

**Tests.** `TestBackupThatAdvancesOutlastsItsTimeout`, `TestEachPageOfNewerKeysAdvancesTheBackup`.
