# Pebble's dropped read errors cannot be reached

**Found by** a review (by a model) of the limits in [bug-read-errors-lose-commits.md](bug-read-errors-lose-commits.md): Pebble v2.1.7 still drops a compaction's read error for range keys and for value blocks.

**Why no write is lost.** Both need a block that the engine does not write.

- `Batch` has no operation on range keys, the engine itself writes none, and no release has.
- `findSpanEnd` disables value blocks for every table. Those of earlier releases hold only values that a later entry of the same key in the same table overwrites, and which only a view could read. Views end with their process.

**Tests.** `TestFailedReadOfCompactionChangesNoEntry` fails each read of a compaction in turn, and failed when either feature was in use. It passes, so no further case is known. Nothing was changed.
