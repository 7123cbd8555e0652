# `status` called a cluster with one or two copies fully replicated

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After `recover` beside a drained node, each shard had one replica, and `status` said healthy. It said the same with two replicas, which tolerate no failure either.

**Cause.** The [first fix](status-accuracy.md) asked whether the cluster has a single node, and a drained one counted.

**Fix.** `status` reports every cluster that has fewer active nodes and replicas than its replication factor. `.ready` stays true, because scripts wait for it and no further replica can be placed.
A cluster that was created with two nodes is now reported as degraded too.

**Tests.** `TestReplicasThatNoNodeCanTakeAreAProblem`. Two tests of `recover` expected no problem with two nodes, and now expect exactly this one.
