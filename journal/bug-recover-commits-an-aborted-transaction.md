# `recover` committed an aborted transaction outside the reported range

**Found by** an independent tester (a model) of `recover`.

**How it showed.** An isolated leader logged a commit, the new leader aborted the transaction, and only the former survived. The write became visible at the very timestamp above which the range started.

**Cause.** The recovery commits the source's whole log, and the range was computed afterward.

**Fix.** The range starts at the floor from before that step, and the report says that a transaction in it may be applied although it was aborted.
The write stays: the survivor has the same bytes as if the commit had reached a quorum and been acknowledged. See [accepted-loss.md](accepted-loss.md), also for the cost.

**Test.** `TestUnreplicatedCommitOfAnAbortedTxnIsInTheReportedRange` failed before the fix. It also covers a first run with `--close-lossy-shards`.
