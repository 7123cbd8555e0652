# `status` advised waiting for a shard without any copy

**Found by** an independent tester (a model) of the procedure for a damaged recovery source.

**How it showed.** After the only copy of a shard had been moved aside, all nodes were live, and `status` only advised waiting for an election.

**Cause.** `diagnoseLeader` reported empty replicas only beside at least one that has data.

**Fix.** If all replicas are live and empty, it names them, and advises their disks, a backup or `recover`. A cluster looks the same during `init`, so the advice starts with that case.

**Tests.** `TestShardWithoutAnyCopyNeedsARecoveryOrABackup`. The fixture of `TestLeaderOfEarlierTermDoesNotCount` had a serving leader with an empty log. Its replicas now have entries, and its assertions are unchanged.
