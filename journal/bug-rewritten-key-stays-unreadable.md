# A key stayed unreadable after it was written again

**Found by** a developer (a model), while checking whether a false positive of a Bloom filter lets a read touch a damaged deferred block. It does not: Pebble opens no table
that starts after the key, and each table holds one prefix (`TestGetReadsNoTableThatStartsAfterItsKey`, which passed without a change).

**Cause.** `Get` seeks an iterator in all levels. It therefore failed on an older, damaged entry, although the newest one was intact. On an only replica, a write to an unreadable key was readable only while it was cached.

**Fix.** After damage, `Get` repeats the lookup with `pebble.DB.Get`, which stops at the newest entry. Only a found value counts.

**Limit.** A scan across the damaged block still fails, and so can the read of a deleted key. So does the read of a key that the block's Bloom filter accepts and that has no newer entry, since the block may hold it.

**Test.** `TestGetReturnsValueThatWasWrittenAboveDamagedTable`. Before the fix: `space 1 is damaged: table 000006.sst: pebble: file 000006: block 0/125: crc32c checksum mismatch`.
