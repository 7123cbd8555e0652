# Each outgoing snapshot leaked a slot

**Problem.** Two versions of `tryAcquireForNode` had been merged without a conflict, and both increments of `usedCount` remained. After four
snapshots a node could send only one at a time to each peer. The count is also the divisor of the transfer rate, so each snapshot made all later
ones slower until the process restarted. No release had the bug.

**How it showed.** `TestHungReceiverDoesNotKeepTheSendersSnapshotSlots` never saw four transfers, and `TestSnapshotYieldsToPressureOnEitherNode`
measured too slow a baseline.

**Fix.** One increment. The first test now also requires that the sender's count returns to 0.
