# Large writes used up the reserve of a large, nearly full file system

**Found by** an independent tester (a model) of storage.

**How it showed.** With 200 MiB free of 20 GiB, 32 writers of 9 MB took every node to 2 MiB. No deletion committed afterward.

**Cause.** The undecided prewrites were limited by the total size of the file system, here to 256 MiB. A prewrite that had been paced was not checked for growth again.

**Fix.** The lock budget is now at most 1/16 of the least free space of the node and its peers, and at least 16 MiB. The limit by the total size is gone.
A prewrite is checked again after each wait. Charging the pace in advance was rejected without an attempt: all shards would still start their first prewrite at the same time.

**Tests.** `TestConcurrentLargeWritesStopAtTheReserve` committed no deletion in 90 s before the fix. `TestPacedPrewriteIsCheckedAgain` and `TestLockLimitFollowsTheFullestPeer` cover the parts.

**Cost.** A node with under 4 GiB free lowers the default lock budget of all its peers, also for the shards that it does not hold.
