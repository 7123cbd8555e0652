# After a transient read error, a compaction deleted its inputs and wrote no output

**Found by** an independent tester (a model) of the core. The reads of tables on one node failed with EIO for up to 7 s, several times, under load.
In 3 of 3 runs, after 4 to 12 faults, acknowledged writes vanished and deleted keys returned. The manifest had edits that deleted up to 17 tables and added none.

**Cause.** The [fix for damaged tables in level 0](bug-damaged-table-stops-compactions.md) widened tables with deletions of range keys. In Pebble v2.1.7, `compact.Iter.First` does not check
the error of its input. `Close` still returns the error of a point iterator, but not that of a range key iterator, so the input appeared empty. No release has written range keys.

**Fix.** The engine writes no range keys. It widens a table with a point deletion of the one-byte key of its prefix, after it has read that this key is absent.

**The same mistake elsewhere.** `compact.Iter.setNext` overwrites the error of a value block if that entry is the last of the compaction, and writes an empty value.
Value blocks held the overwritten values of open views, from which snapshots are sent. This was found in Pebble's source and shown by a unit test, not on real processes.
The engine now writes no value blocks. No view needs those of existing tables, because views end with the process. Range deletion blocks are read before the first entry, with a checked error.

**A write stall.** The tester's builds without range keys ended with `level 0 awaits compactions`. Pebble avoids the inputs of a failed compaction below level 0 for 5 minutes,
but the engine resumed its write stall as soon as the damage ended. While Pebble avoids any, it now widens tables and [stalls only for the possible compactions](bug-damaged-table-starves-level-zero.md).

**Rejected.** Keeping the range keys and failing the compaction: the corruption event cannot return an error. No later version of Pebble v2 exists.

**Cost.** While tables are widened, each batch makes one lookup per prefix.

**Tests.** `TestFailedReadOfCompactionChangesNoEntry` fails each read of a compaction in turn. With range keys, the space became empty; with value blocks, a view read an empty value.
`TestWritesContinueAfterTransientErrorOfCompaction` failed with `writes stall`. `TestWideningKeepsKeyOfOneByte` covers the new deletion.
`TestReadsFailOrAreCorrectDuringReadErrors` looks for dropped errors in lookups and iterators, and has found none.
