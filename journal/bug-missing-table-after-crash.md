# A missing table after a crash discards the whole store (open)

**Found by** an independent tester (a model) of the fixes to damaged tables. After `kill -9` during a flush or a compaction, a node that lacked one old table moved its store, with
all 4 replicas, aside in 3 of 3 runs. After SIGTERM it kept the store. Judging by the code, a single node refuses to start instead.

**Cause.** `findMissingTables` takes any later table that the manifest lacks for evidence of lost manifest edits (`bug-missing-table.md`). The output of an interrupted flush or compaction is such a table.

**No fix.** Three were considered, and none was built:

- Ignore a later table that has no valid footer or lies in another space. A flush writes tables for every space that has changed, and finishes them one by one, so a complete table that overlaps
  the missing one remains likely. A real successor with a damaged footer would be deleted.
- Trust the manifest if its flush count is current. That count does not cover compactions, so Pebble would delete the output of a lost one, which on a single node is the only copy of its keys.
- Tell the two cases apart by sequence numbers. This may work, but compactions zero them in the last level, and an error would delete acknowledged data. It needs a fault test of its own.

The present rule deletes no file.

**Test.** `TestMissingTableAfterCrashDuringFlushAffectsOnlyItsSpace` is an expected failure.
