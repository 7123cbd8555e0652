# A missing table after a crash discarded the whole store

**Found by** an independent tester (a model) of the fixes to damaged tables. After `kill -9` during a flush or a compaction, a node that lacked one old table moved its store, with
all 4 replicas, aside in 3 of 3 runs. After SIGTERM it kept the store.

**Cause.** `findMissingTables` took any later table that the manifest lacks for evidence of lost manifest edits (`bug-missing-table.md`). The output of an interrupted flush or compaction is such a table.

**Fix.** Before Pebble deletes a table, and at each opening and `Flush`, the engine stores the manifest's name and synced size in the name of a marker file (`internal/engine/manifest_end.go`).
A manifest whose records are intact up to that size names no deleted table, so a missing one is damage of its space. A directory without the marker keeps the earlier rule.

Three other rules were rejected, because each judges the later table instead of the manifest:

- Its footer or key range. A flush finishes its tables one by one, and a real successor may have a damaged footer.
- The flush count, which does not cover compactions.
- Its sequence numbers. The unfinished output of a compaction has those of its inputs.

**Cost.** One directory sync per compaction and per `Flush`, in the background.

**Tests.** `TestMissingTableAfterCrashDuringFlushAffectsOnlyItsSpace` and `TestMissingInputOfInterruptedCompactionAffectsOnlyItsSpace` failed with
`storage engine is corrupt: table 000009.sst is missing, and the manifest lacks the later table 18` (and 19).
`TestDamagedEditOfCompactionKeepsItsOutput` and `TestMissingTableWithoutManifestEndKeepsLaterTables` guard the cases that must still be refused.
