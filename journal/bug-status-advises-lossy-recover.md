# `status` advised a lossy `recover` during a replica move

- Found by an independent tester (a model) of membership changes: the shard waited only for the source of the move, which `status` listed with 0 replicas. It also said
  healthy beside two leaders of one shard.
- Cause: the diagnosis used the desired nodes alone, and took the target of the move for a lost disk.
- Fix: without a leader, it adds the voters of the replica with the latest log, and omits a live target without data. Two serving leaders with different voters make the group
  not ready. With the same voters, one report is merely out of date, as after every transfer.
- Tests: `TestShardWithoutALeaderWaitsForTheSourceOfAMove`, `TestShardWithTwoLeadersIsNotReady`.
