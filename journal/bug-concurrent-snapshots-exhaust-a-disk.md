# Concurrent snapshots exhausted the disk of a returning node

**Found by** an independent tester (a model) of the operator's tools, which saw it once.

**How it showed.** Three nodes with 300 MiB and 4 shards were filled to their reserve, and one was down for 40 s under load. After its return, it fell from about 120 to 6 MiB, and 171 transactions failed with `ErrOverloaded`.

**Cause.** Each sender checks that its own snapshot fits beside the old replica. Four fit one by one, but not together. The recipient aborts a transfer only at 6 MiB, and below 16 MiB its shards admit no write if their other disks are full too.

**Fix.** The first transfer that finds the disk below 2/3 of its reserve excludes all others until it ends. They are aborted at their next write, which frees their space, and their senders retry. The metadata group is exempt.
In the same scenario, the node kept 57 MiB, and no transaction failed (one run each).

**Rejected.** Reserving each snapshot's size at its start would waste no transfer, but the previous release sends no size, and the size is an estimate.

**Cost.** Up to three partial transfers are repeated each time that the disk becomes critical, and such a disk waits for one slow sender. A single snapshot may still take a disk to 6 MiB, since the replica could not catch up otherwise.

**Test.** `TestOnlyOneSnapshotAtATimeUsesACriticalDisk`.
