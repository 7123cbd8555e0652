# One damaged sector in a large value stalled the disk reads of all shards of a node

**Found by** an independent tester (a model) of disk faults. One node with 4 shards and `--memory-limit 256MiB` had a zeroed sector in a value of 1,000,000 bytes, which a client read every 10 s.
In 3 of 3 runs, small transactions on all shards fell from 750 in 5 s to at most 3, and failed at their timeout of 40 s. SIGTERM did not stop the node within 30 s. No write was lost.

**Cause.** After a checksum mismatch, `block.ValidateChecksum` of Pebble v2.1.7 searches for a single flipped bit, only to add it to the error. That takes up to 327,680 checksums of the whole block,
330 GB for this one, at each read. A preload held one of the node's few slots meanwhile, and `Close` waited for the reads of the scrub and of compactions. No option disables the search.

**Fix.** The engine's file system verifies the checksum of each table read of at least 1 KiB, and returns a mismatch as `pebble.ErrCorruption`. Pebble's `doRead` returns it to the same callers as its own mismatch,
so compactions treat it as before. It is no read error, so a retry does not end the damage.

Each such read is exactly one block with a CRC-32C trailer. Pebble's other reads are the footer, of at most 61 bytes, and the copies of tables to or from remote storage, which the engine does not use.
An upgrade of Pebble must check this again.

**The same mistake elsewhere.** Pebble's record reader has the same search. The engine uses it only for the manifest, at opening, on chunks of at most 32 KiB, so it is unchanged.

**Rejected.** Remembering damaged blocks: the first read would still search.

**Cost.** The checksum of a block is computed twice when it is read from its file; this was not measured. Reads from the block cache are unchanged. The error no longer identifies a flipped bit.

**Tests.** `TestReadsOfDamagedLargeBlockFailPromptly` was still in the search after 25 s without the fix. `TestIntactBlocksOfAllSizesAreReadable` covers false mismatches.
With the fix, one run of the tester's scenario had no failed small transaction, 488 to 944 of them in each 5 s, and a shutdown of 51 ms. On 6 of its 16 tags, the longest transaction took 2 s.
The same tags waited up to 4 s with a damaged value of 4,000 bytes, so that delay does not depend on the size of the block.
