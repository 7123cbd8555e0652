# The ratings of hosts survive a restart of all nodes

**Problem.** Only the metadata leader and the node itself knew a host's [rating](leader-placement.md). After a crash of all 48 nodes of the fleet, slow hosts led again
while the backlog drained. Two that lost 3 of their 8 cores each regained three shards, and lost them 10 to 14 s later.

| option | result |
| --- | --- |
| Each node stores its own rating. | Not built. It adds a file, and a wiped node would forget it. |
| The metadata leader replicates the ratings with its periodic entry. | Chosen. It lists only nodes with a slowness of at least 1.4, and replaces the copy that each node returned in its reports. |

The field exists from cluster version 6.

**Result.** `TestRatingOfASlowHostOutlastsACrashOfAllNodes` has 12 simulated nodes, of which one loses 40% of its CPU time. In the 15 s after the restart, that node led for
7.7 to 10.5 s before the change, and for 0 to 2.2 s with it, over six seeds. It was not measured on processes.

**What remains.** The cluster map still prefers the slow node, which campaigns at its start. If it wins, it transfers the leadership once a follower has been ready for 2 s.
