# Checking the lock digests of many watches stalled the leader

- Found by an independent tester (a model) of the core. A regression of the [lock digest](bug-watch-misses-a-prepared-commit.md).
- Symptom: with 5,000 prepared transactions and 20,000 watches of their prefix, reads of that shard took up to 4.3 s when the watches were added, and again after each change of leader.
- Cause: each watch with a digest took a pass over all transactions of the shard, and a request added all its watches without yielding.
- Fix: the leader caches the holders of a range in timestamp order until its locks change, so a digest is a binary search. For distinct ranges, which share nothing, it queues the checks and yields after 32,768 visited transactions. A queued watch already waits, so it misses no commit.
- Measured on 3 nodes: the longest read took 0.16 s instead of 1.3 s, and the calls of `Txn.Watch` 0.7 s instead of 4.3 s. With 20,000 distinct ranges that each hold all the locks, the longest read took 0.15 s while they were added.
- First attempt: the search for a changed version was queued with the digest. The safe point then passed thousands of queued watches, which fired without a change.
- Cost: a range that is not cached also sorts its holders. The 20,000 calls of `Txn.Watch` for distinct ranges took 7 to 14 s on a loaded machine. Their checks do the same work, which delays the report of a commit that preceded `Wait`. The cache takes about 256 bytes per transaction at most.
- Tests: `TestLockDigestChecksOfDistinctRangesYield` (before: 500 of 500 checks without yielding), `TestLockDigestChecksOfOneRangeShareOnePass`, `TestYoungerLockChangesNoLockDigest`.
