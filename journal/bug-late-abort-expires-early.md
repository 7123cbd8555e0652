# The abort of an old transaction was kept for less than the outcome retention

**Found by** the developers, in a [review](transaction-review.md).

**Symptom.** A repeated `Abort` got `ErrTxnTooOld` within `--outcome-retention` of the first one.

**Cause.** Outcomes are dropped by start timestamp. A prepared record holds back the horizon until its decision, but an abort without one holds back nothing.

**Fix.** The shard replicates the start timestamp of such an abort with its current safe point, and drops no primary record from that timestamp onward until the
outcome horizon has passed that safe point. The shard's horizon would not do: the metadata group's may be ahead of it, but never ahead of the shard's safe point.

**Cost.** While aborts arrive almost one retention late, a shard keeps its primary outcomes for up to about twice the retention. A checkpoint has up to 256 more pairs of timestamps.

**Test.** `TestLateAbortIsKeptForTheOutcomeRetention` in `internal/shard` failed with `abort 10: error TXN_TOO_OLD`.
