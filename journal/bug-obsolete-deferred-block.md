# A damaged deferred block of an earlier checkpoint kept an only replica from opening

**Found by** an independent tester (a model) of the storage. After a checkpoint that deferred nothing and a restart, the shard did not open, although all of its live data was intact.

**Cause.** `readDeferredBlocks` iterated over the blocks of all checkpoints, so Pebble read a range-deleted one. A checkpoint without deferred blocks stored no parity,
which the reader took for a checkpoint of an earlier version, whose damage is unrecoverable. `Open` and `Exporter` share that function, and both failed.

**Fix.** The iterator is bounded to the last checkpoint. Bounds do not exclude a table block that spans them, so after damage a checkpoint without parity is empty if it has no block 0.
That `Get` skips older tables by their Bloom filters. The format is unchanged.

**Rejected.** A parity record with a block count of 0 left a key in an empty store, and failed `TestExpiredDataLeavesEngine`.
A range tombstone over the checkpoint's own number does not help: by Pebble's source, `SeekPrefixGE` still seeks in the older levels.

**Test.** `TestDamagedObsoleteDeferredBlockLosesNoKey`. Before the fix, `Open` failed with `space 1 is damaged: simulated checksum mismatch`, and `Export` returned 0 of 300 records.
