# Balancing overfilled a node that was added to a full cluster

**Found by** an independent tester (a model) of the recent fixes.

**Symptom.** Six nodes were at their reserve, and 6 of 16 shards held the data. A seventh, equal node received all large shards and fell to between 4 and 15 MiB. Its shards refused inserts for good, or kept two replicas.

**Cause.** [A copy could take its target below the reserve](bug-replacement-fills-the-survivors.md) if the target had fewer replicas than a full member. That count bounds no bytes if shards or disks differ, and an empty node always satisfies it.

**Fix.** Only a repair may use the reserve, since balancing would merely make another node the full one. It must also leave 2/3 of the reserve, by the measured sizes of the shards.

**Rejected.** A bound by the free space of the full member varies with that member's log, and lets an exhausted member exhaust the target.

**Cost.** An added node can end with fewer replicas than the others. If the survivors hold so much that they are below 2/3 of their reserve, a node of equal size does not take all replicas of a dead one.

**Limit.** Balancing still evens counts, not bytes. With the tester's load, the added node took 3 large shards, and was then about as full as the others had been.

**Tests.** `TestBalancingLeavesAnAddedNodeAboveItsReserve` and `TestRepairLeavesItsTargetTwoThirdsOfItsReserve` failed without the fix.
`TestAddedNodeRelievesEachNodeOfAFullCluster` and `TestFullClusterRebuildsANodeOfEqualSize` bound the cost. On real nodes with 260 and 340 MiB, no overwrite failed, and 40 of 40 inserts committed after the load (one run each).
