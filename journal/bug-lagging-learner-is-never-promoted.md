# Under steady load, a node that lagged by over 100 ms never got its vote back

- Found by two independent testers (models), of replication and of the operator's tools. One node of three had a round trip of 150 to 250 ms, or syncs of 120 ms. After a restart under load it stayed a learner, `/readyz` stayed 503, and one crash then stopped the cluster. Moves to such a node never ended.
- Cause: a promotion needed the acknowledgement of the previous tick's commit index. The two near voters commit without the third, so only a pause in the writes satisfied that.
- Fix: a promotion uses the lag that `status` and `/readyz` use, at most 2 s (`isKeepingUp`). The peer must still be trusted, responsive, undamaged and not stopping. `stableTicks` keeps the strict meaning, because `RecordReplication` takes it as proof that every member has an entry.
- The same mistake elsewhere: a stopping node was not demoted beside such a voter, which did not count as working.
- Cost: a new voter may be up to 2 s behind. If a move then removes a near voter, commits wait for that backlog once.
- Tests, which failed before at round trips of 250 ms and 1 s, and with syncs of 125 and 500 ms: `TestDemotedReplicaWithAConstantLagIsPromotedUnderLoad`, `TestMoveToANodeWithAConstantLagEndsUnderLoad`, `TestStoppingNodeIsDemotedBesideAVoterWithAConstantLag`. `TestDemotedReplicaWithAHungDiskIsNotPromotedByANewLeader` guards the other direction.

## A lag above 2 s

- An audit of the known bugs turned this limit of the first fix into `TestDemotedReplicaThatLagsByOverTwoSecondsIsPromotedUnderLoad`, which failed.
- Cause: a voter keeps its vote at such a lag, but a demoted one could not regain it.
- Fix: a demoted replica is also promoted once it no longer catches up: two consecutive rounds exceed 2 s, and the second is not shorter (`hasSteadyLag`). The number of voters must be even, so the majority does not grow. `status` and `/readyz` still report the lag.
- Cost: the rejoin of another voter then needs the lagging one, as if that had never been demoted.
- Limit: at rounds above 10 s, which `status` reports as stalled, that cost is minutes, so the replica stays a learner (`TestDemotedReplicaThatLagsByOverTenSecondsIsPromotedUnderLoad`). A new learner of a move still needs a lag of at most 2 s.
