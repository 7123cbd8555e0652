# The metadata group kept two dead members of five

**Found by** an independent tester (a model) of the operator's tools, as a lead.

**Symptom.** Two of five nodes died and were not removed. The shards moved to the three survivors, but the failure of a third node stopped the cluster.

**Cause.** The size of the metadata group followed the number of active nodes, which includes the dead ones. Its leader demotes only one voter, so it needed 3 of 4.

**Fix.** Once at most three nodes are neither dead nor draining, the group shrinks to three, by the existing removals. With one dead member it stays at five, which tolerates as many failures and keeps more copies.
It grows again when nodes return. Like the other reductions, this needs cluster version 5, because the status of the previous release would never be ready.

**Cost.** A commit of that group then needs two disks, like a shard's, instead of three.

**Test.** `TestThreeSurvivorsOfFiveNodesTolerateAnotherFailure` failed with `no leader of the metadata group`.
