# A lost commit was below the reported range

**Found by** an independent tester (a model) who followed earlier leads.

**How it showed.** A one-phase commit at 513 followed a two-phase commit at 769 in the log. The survivor had only the first entry, and the range started above 769.

**Cause.** The range started at the highest surviving commit timestamp, but a leader observes that of a two-phase commit only when it is applied.

**Fix.** The range starts at the committed floor, which does not depend on that order. See [accepted-loss.md](accepted-loss.md) for the rejected options and the cost.

**Test.** `TestReportedRangeCoversTheStartOfALostCommit` failed before the fix. It checks the start timestamp, which is below any commit timestamp that the race can give.
