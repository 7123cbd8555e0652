# Nodes that were added to a full cluster received no shard

**Found by** an independent tester (a model) of replication.

**Symptom.** Three full nodes got three empty peers, as `status` advised. No replica moved, and writes stayed refused.

**Cause.** Balancing skipped each group with a member that could not receive a replica, which includes a node below its reserve.

**Fix.** It needs only live members, and among equal sources takes a full one.

**Tests.** `TestAddedNodesRelieveFullNodes`, `TestFullNodeIsTheFirstSourceOfAMove`.
