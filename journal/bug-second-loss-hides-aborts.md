# A second accepted loss hid aborts outside both reported ranges

**Found by** an independent tester (a model) of the core, with a checker of loss reports.

**Symptom.** After two runs of `recover --accept-data-loss`, `Abort` and `GetStatus` returned `ErrTxnTooOld` for transactions that had aborted between them. No report covered those.

**Cause.** A shard stored one range of lost outcomes, and a second loss extended it over the gap.

**Fix.** `SealState.lost_outcome_gaps` keeps the gaps, from cluster version 5 on. A later loss that reaches into a gap shortens it, and a gap below the outcome horizon is dropped. Extending the second
report to the merged range would have been simpler, but would have told the operator that known outcomes are lost.

**Test.** `TestSecondLossKeepsTheOutcomesBetweenTheRanges`.
