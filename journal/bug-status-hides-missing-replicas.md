# `status` called a cluster with one or two copies fully replicated

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After `recover` beside a drained node, each shard had one replica, and `status` said healthy. It said the same with two replicas, which tolerate no failure either.

**Cause.** The [first fix](status-accuracy.md) asked whether the cluster has a single node, and a drained one counted.

**Fix.** `status` reports every cluster that has fewer active nodes and replicas than its replication factor. `.ready` stays true, because scripts wait for it and no further replica can be placed.
A cluster that was created with two nodes is now reported as degraded too.

**A third case** was found by an independent tester (a model) of recent fixes. The check took the highest replica count of any shard, so one shard with a third replica on a draining node hid all groups
with two, including the metadata group. It now judges each group, and names those that lack replicas. Reading showed the same mistake beside a dead node, which counted as active, so it now counts only live ones.
`TestGroupThatAwaitsMoreReplicasIsNotReady` had required `ready` for a shard with one replica beside two dead nodes. It now requires the opposite, and still that no replica is announced.

**Tests.** `TestEachGroupWithTooFewReplicasIsAProblem` failed in both cases. `TestReplicasThatNoNodeCanTakeAreAProblem` covers the earlier ones. Two tests of `recover` expected no problem with two nodes, and now expect exactly this one.
