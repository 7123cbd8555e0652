# After a lossless `recover`, commits from the outage got no outcome

- Found by an independent tester (a model) of recorded histories, as a regression of 638db68: 8 of 8 single-key transactions got `ErrNotPrepared` from `Commit` and `Abort`.
  The gateway answered `Commit` with `unavailable`, which asks for a repeat, and `Abort` with `internal`.
- Cause: the search for a lost commit never took the participants of an `Abort` as complete. It asked all shards, and counted the horizon of any of them as a dropped commit.
  The gateway had no code for `ErrNotPrepared`.
- Fix: an `Abort` that comes from a commit sets `has_all_participants`, and only those shards are asked. Where all shards are asked and one has a record, only the horizons
  of that record's participants count. The gateway answers `ErrNotPrepared` with `out_of_range`.
- Assumption: as for `Commit`, a repeated commit has the mutations of the first. Once all records are lost, nothing can detect other mutations.
- Open: no shard knows whether a forced election has lost anything. Once the horizon has passed a transaction that has no record on any shard, an `Abort` by ID, and a repeated commit
  on several shards, still get an unknown outcome (`TestAbortByIDHasAnOutcomeAfterALosslessRecovery`). The secondaries would have to keep their records, or a summary of those that they drop.
- Tests, with the failure before the fix: `TestAbortWithAllParticipantsIgnoresTheHorizonOfOtherShards` (`a recovery has lost the outcome of txn 10`),
  `TestCommitSearchIgnoresTheHorizonOfShardsThatARecordOmits` (`mayBeCommitted:true`), `TestOutcomeLostByARecoveryHasAFinalCode` (`actual: "unavailable"`),
  `TestOnlyTheAbortOfACommitHasAllParticipants` and `TestResumedCommitReportsAnOutcomeLostByARecovery` (`Should be true`).
