# Under steady load, a node that lagged by over 100 ms never got its vote back

- Found by two independent testers (models), of replication and of the operator's tools. One node of three had a round trip of 150 to 250 ms, or syncs of 120 ms. After a restart under load it stayed a learner, `/readyz` stayed 503, and one crash then stopped the cluster. Moves to such a node never ended.
- Cause: a promotion needed the acknowledgement of the previous tick's commit index. The two near voters commit without the third, so only a pause in the writes satisfied that.
- Fix: a promotion uses the lag that `status` and `/readyz` use, at most 2 s (`isKeepingUp`). The peer must still be trusted, responsive, undamaged and not stopping. `stableTicks` keeps the strict meaning, because `RecordReplication` takes it as proof that every member has an entry.
- The same mistake elsewhere: a stopping node was not demoted beside such a voter, which did not count as working.
- Cost: a new voter may be up to 2 s behind. If a move then removes a near voter, commits wait for that backlog once.
- Limit: a node that lags by over 2 s throughout stays a learner, and `status` lists it as lagging.
- Tests, which failed before at round trips of 250 ms and 1 s, and with syncs of 125 and 500 ms: `TestDemotedReplicaWithAConstantLagIsPromotedUnderLoad`, `TestMoveToANodeWithAConstantLagEndsUnderLoad`, `TestStoppingNodeIsDemotedBesideAVoterWithAConstantLag`. `TestDemotedReplicaWithAHungDiskIsNotPromotedByANewLeader` guards the other direction.
