# Under steady load, a node that lagged by over 100 ms never got its vote back

- Found by two independent testers (models), of replication and of the operator's tools. One node of three had a round trip of 150 to 250 ms, or syncs of 120 ms. After a restart under load it stayed a learner, `/readyz` stayed 503, and one crash then stopped the cluster. Moves to such a node never ended.
- Cause: a promotion needed the acknowledgement of the previous tick's commit index. The two near voters commit without the third, so only a pause in the writes satisfied that.
- Fix: a promotion uses the lag that `status` and `/readyz` use, at most 2 s (`isKeepingUp`). The peer must still be trusted, responsive, undamaged and not stopping. `stableTicks` keeps the strict meaning, because `RecordReplication` takes it as proof that every member has an entry.
- The same mistake elsewhere: a stopping node was not demoted beside such a voter, which did not count as working.
- Cost: a new voter may be up to 2 s behind. If a move then removes a near voter, commits wait for that backlog once.
- Tests, which failed before at round trips of 250 ms and 1 s, and with syncs of 125 and 500 ms: `TestDemotedReplicaWithAConstantLagIsPromotedUnderLoad`, `TestMoveToANodeWithAConstantLagEndsUnderLoad`, `TestStoppingNodeIsDemotedBesideAVoterWithAConstantLag`. `TestDemotedReplicaWithAHungDiskIsNotPromotedByANewLeader` guards the other direction.

## A lag above 2 s: open

- A node that lags by over 2 s throughout stays a learner, and `status` lists it as lagging. A voter keeps its vote at such a lag. The expected failure is `TestDemotedReplicaThatLagsByOverTwoSecondsIsPromotedUnderLoad`.
- Failed attempt (e3cf27bc, reverted): also promote a demoted replica after two consecutive rounds of 2 to 10 s, the second not shorter than the first.
- Why it failed: every replica that is slower than the load meets that condition while its lag grows, and nothing demotes a voter that keeps acknowledging. The rejoin of another voter then waits for the whole backlog.
  An independent tester (a model) showed it with 400 kB/s of writes and a link of 280 kB/s: a restart of a fast node stopped the shard for 23 s after one minute and 83 s after three, against under 3 s without the change.
- Not tried: a bound on the growth, which would not cover a load that rises after the promotion, and the demotion of a voter for its lag, which is a new design.
- Regression test: `TestVoterRestartsBesideADemotedReplicaWithAGrowingLag`.
