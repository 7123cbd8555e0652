# A scan with a small limit repeated its disk reads for minutes

**Found** by an independent tester (a model) of the versioned store. A scan with `Limit: 1` over 5,000 keys that were created after its snapshot,
with their history on disk, had no result after 60 s and 54 s of server CPU time.

**Cause.** While its page was empty, the leader preloaded more keys and started again at the beginning of the range. The older versions of a preload
last for one callback, so it alternated between the first two groups of 16 keys until its 500 ms ended.

**Fix.** The request keeps the rest of its range, once the part that it has passed has no lock or intent that could commit at or below the snapshot.
Each preload without a visible key doubles the next, up to 1,024 keys. The same scan took 36 ms.

**Tests.** `TestScanContinuesAfterKeysThatAreNewerThanItsSnapshot` and `TestScanWaitsForALockAmongTheKeysThatItSkips` in `internal/shard`.
