# After a recovery to one node, `status` said healthy and fully replicated

**Found by** an independent tester (a model) of suspected bugs.

**Cause.** The status compared each group with what the live nodes allow, and the lost nodes were removed.

**Fix.** A replicated cluster with one node has a problem, so it is `degraded`, and no shard counts as fully replicated.

**Tried.** Also clearing `.ready`. Scripts wait for that field after `recover`, and it would never return without new nodes. It keeps its meaning
that nothing is left to place or catch up, as in a cluster of two nodes.

**Test.** `TestOnlyReplicaOfAReplicatedClusterIsAProblem`.
