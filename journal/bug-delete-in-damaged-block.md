# Deleting an unreadable key stopped the only replica of a shard

**Found by** an independent tester (a model) of disk faults. On a single node with one flipped bit, the application deleted a key of the damaged block.
About 20 s later, the replica restarted every 0.8 s and served no key.

**Cause.** The delete was blind, so it committed. Each checkpoint then read the key's stored record and was discarded, and the restarted replica applied the same delete again.

**Fix.** No read of a checkpoint stops it. An expired deletion of an unreadable key is written without the lookup. A write whose replaced value is unreadable is deferred
until the safe point passes it, so an older read still fails and never finds the key absent. Those items do not count toward `IsFull`, because the safe point arrives through the log.
A purge omits what it cannot read. Two other optional reads had the same fault: the first data block at the opening of a store, and the sampled read after a blind write.

**Cost.** The unreadable tombstones of a purge list are never removed. Writes to unreadable keys stay in memory until they expire, even above the budget.

**Tests.** `TestWritesToUnreadableKeysStopNoCheckpoint`, `TestUnreadableTombstonesAndPurgeListsStopNoCheckpoint`.
