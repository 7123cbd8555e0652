# All remaining nodes failed `/readyz` during a drain

**Found by** an independent tester (a model). A load balancer would have had no node, although the cluster served.

**Cause.** A node was unready while any replica that the map assigns to it did not vote, and a drain assigns replicas to all other nodes at once.

**Fix.** Once a process has been ready with a replica, a newly assigned one counts only from its promotion (`readinessTracker`). A new process, an empty node and a new generation count every assigned replica as before.
So a rolling restart, which waits for the restarted node, is never faster than it was.

**Rejected.** Ignoring every new learner: a wiped node's replicas are new learners too, and their groups have only two voters. A replica that waits for its snapshot does not know the voters, so it cannot tell the two cases apart.

**Cost.** The targets are also ready while they rebuild the replicas of a dead node. Only `status` shows that, and the manual already demands a healthy one before a rolling restart. A node that restarts during a drain stays unready until its moves end.

**Tests.** `TestSomeNodeStaysReadyDuringADrain`, which was an expected failure, and `TestReadinessIgnoresOnlyAReplicaThatMovesToAReadyNode`.
