# `recover` of a metadata replica from before a restore exposed the partial restore

- Found by an independent tester (a model) of recovery: applications read 45,056 of 300,000 keys, `backup` copied them, and the rerun was refused as "not empty".
- Cause: only the metadata group recorded that a load had begun.
- Fix: before its first key, a restore records its load and its checksum on every shard. The first metadata leader of an epoch asks the shards, and returns to `RESTORE_LOADING`
  if a load has no end. Until then it refuses applications, `backup` and `restore`.
- Rejected: a restore fence without an end as the evidence, because a refused restore leaves one too. A timeout for the shards: a late answer would reopen the restore after
  applications have written.
- Cost: one more entry per shard and run. After a forced election of the metadata group, transactions wait for one shard that has never had a forced election, or else for all shards.
- Tests: `TestForcedElectionRebuildsAnUnfinishedRestoreFromTheShards` failed with `expected: 3, actual: 0` (a timestamp instead of `UNAVAILABLE`).
  `TestForcedElectionAdmitsApplicationsWithoutAnUnfinishedRestore` covers the other answers.
