# Balancing took the space that the replacement of a dead node needed

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Four nodes with equal disks were at their reserve. One died, a node with an equal disk started, and `node remove` followed 15 s later. It never finished, and 3 to 5 of 32 shards kept two replicas.

**Cause.** Until the drain or `--replace-after`, nothing is repaired, so balancing moved the healthy shards to the new node. The survivors could not take the remaining replicas,
because [the margin for the log](bug-replacement-fills-the-survivors.md) follows the headroom of the other members, which those moves had raised.

**Fix.** A balancing move needs room on its target for all shards that lack a replica and do not have the target as a member, and for the full margin.

**Rejected.** Dropping the margin for repairs would let an automatic replacement fill the survivors again. Pausing all balancing while a node is down would keep a new node from relieving full ones.

**Cost.** While a node is down or draining, balancing skips each target that could not take all its replicas alone.

**Limit.** Moves that precede the failure or the drain are not undone. If a cluster at its reserve has been balanced over one more node, the margin can block the return to the old node count, and `status` asks for space.
To replace a live node of such a cluster, start the drain before the new node. `TestDrainFinishesAfterBalancingOverAnAddedNode` is an expected failure.

**Tests.** `TestBalancingLeavesRoomForTheReplicasOfANodeThatIsDown` left 4 shards on the dead node without the fix. `TestNodeThatIsDownDelaysNoBalancingOnLargeDisks` bounds the cost.
