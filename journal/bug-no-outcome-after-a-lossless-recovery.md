# After a lossless `recover`, commits from the outage got no outcome

- Found by an independent tester (a model) of recorded histories, as a regression of 638db68: 8 of 8 single-key transactions got `ErrNotPrepared` from `Commit` and `Abort`.
  The gateway answered `Commit` with `unavailable`, which asks for a repeat, and `Abort` with `internal`.
- Cause: the search for a lost commit never took the participants of an `Abort` as complete. It asked all shards, and counted the horizon of any of them as a dropped commit.
  The gateway had no code for `ErrNotPrepared`.
- Fix: an `Abort` that comes from a commit sets `has_all_participants`, and only those shards are asked. Where all shards are asked and one has a record, only the horizons
  of that record's participants count. The gateway answers `ErrNotPrepared` with `out_of_range`.
- Tests, with the failure before the fix: `TestAbortWithAllParticipantsIgnoresTheHorizonOfOtherShards` (`a recovery has lost the outcome of txn 10`),
  `TestCommitSearchIgnoresTheHorizonOfShardsThatARecordOmits` (`mayBeCommitted:true`), `TestOutcomeLostByARecoveryHasAFinalCode` (`actual: "unavailable"`),
  `TestOnlyTheAbortOfACommitHasAllParticipants` and `TestResumedCommitReportsAnOutcomeLostByARecovery` (`Should be true`).

## Aborts by ID, and commits on several shards

- That fix left them unknown: no shard knows whether a forced election has lost anything, and the secondaries dropped their records about 10 s after the recovery.
- Fix: a leader proposes no horizon above the outcome horizon until that has passed the recovery fence. The recovered shard applies no watermarks until the metadata group
  has its fence, so its old safe point holds back the horizon until then.
- Why it is right: no rule of the search changes. A shard still reports that it may have dropped a record exactly if the transaction is below its applied horizon, and it only drops less.
  A shard without a leader holds the horizon at or below its last safe point, so every transaction that could still prewrite at the start of the outage stays above it.
- Cost: for one outcome retention after a recovery, secondary records take disk space like primary ones, about 40 bytes each.
- Tests: `TestAbortByIDHasAnOutcomeAfterALosslessRecovery` (`a recovery has lost the outcome of txn 1280`). It now runs a cluster. Its former version gave one shard a fixed
  answer, "no record, below the horizon", for which the script `lost_commit` rightly requires an unknown outcome, so no fix could pass both.
  With the respective rule removed: `TestSecondaryRecordsStayUntilTheOutcomeHorizonPassesTheRecoveryFence` (`actual: "inspect 10: none"`) and
  `TestRecoveredShardHoldsBackTheHorizonUntilItsFenceIsAnnounced` (`actual: 0x3c`).

## Open: a transaction that the horizon had passed before the outage

- `TestAbortOfAnExpiredTxnHasAnOutcomeAfterALosslessRecovery`. Either it reached no shard, or it committed, its secondaries dropped their records, and the recovered disk is
  a copy from before its prewrite. In both cases no shard has a record, and a rebooted node cannot tell its own disk from a copy.
- Not built: answering "aborted" if the recovered log's safe point is above the transaction, since no lost suffix of that log can have prewritten it. That holds for one recovery.
  A second one may choose a longer log of the old epoch, and so discard an epoch in which the transaction was still above the safe point and committed.
