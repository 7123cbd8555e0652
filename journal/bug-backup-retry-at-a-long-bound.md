# A backup could not retry from a page that ended at a long bound

- **Found by:** a code reviewer (a model). It was reproduced in tests of the store and the coordinator, not on real processes.
- **Symptom:** after a transient error, the backup restarts its scan where the last page ended, and would fail with `range bound is too large: 8194 bytes, the limit is 8193`.
- **Cause:** the cache keeps the bounds of scans, which may have 8,193 bytes, as items. A later forward scan may end a page at the successor of such an item.
- **Fix:** the restart uses the successor of the first 8,192 bytes, which selects the same keys. This has no cost.
- **Not affected:** other scans return the remainder to its shard, which accepts any length, and a gateway's cursor is a key. No scan loops or skips a key.
- **Rejected:** shortening the bound in the store, where a scan could then pause at the same item forever.
- **Tests:** `TestShardScanRestartsAtARemainderAboveTheLimitOfBounds`. `TestScanOfLongestKeysIsCompleteAfterScansWithLongerBounds` reaches such remainders, and passed before the fix.
