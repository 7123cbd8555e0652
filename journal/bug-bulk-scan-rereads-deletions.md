# A scan with a large limit read all deleted entries each time

**Found** by an independent tester (a model) of the versioned store. After 2 million deletions under an open snapshot, each scan with `Limit: 1000` took about 500 ms
of server CPU time, and one with `Limit: 100` took 0.2 ms.

**Cause.** A scan that expects 256 keys or more bypassed the cache, and only the cache remembers that a range is empty.

**Fix.** A preload that passes more than 8 entries for each that it returns uses the cache. The count includes Pebble's deletions that await a compaction, and cached
tombstones, without which a scan over 100,000 deleted keys still took 12 ms.
A first rule also cached every preload of fewer than 16 keys, and so the end of each long scan, which `TestLongScanBypassesTheCache` refused.

**Cost.** A long scan caches the live keys of such sparse ranges. In denser ones it still passes up to 8 entries per key.

**Tests.** `TestBulkScanReadsDeletedKeysFromTheEngineOnce` and `TestBulkScanPassesCachedTombstonesOnce` in `internal/mvcc`.
