# After a recovery to one node, `status` said healthy and fully replicated

**Found by** an independent tester (a model) of suspected bugs.

**Cause.** The status compared each group with what the live nodes allow, and the lost nodes were removed.

**Fix.** A replicated cluster with one node has a problem, so it is `degraded`, and no shard counts as fully replicated.

**Tried.** Also clearing `.ready`. Scripts wait for that field after `recover`, and it would never return without new nodes. It keeps its meaning
that nothing is left to place or catch up, as in a cluster of two nodes.

**Test.** `TestOnlyReplicaOfAReplicatedClusterIsAProblem`.

**Checked again** after a report of `.ready` beside one replica, by polling `status` on real processes after three recoveries, with replacements at the retired addresses.
It was true beside one replica only while one node remained, and never while another was registered. A replacement was shown as not reporting for about 0.1 s, between its registration and its initialization.
One that had started before the recovery exited with the advice to start it again, and was then live under a new ID.
