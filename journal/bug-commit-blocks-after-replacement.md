# A commit in flight blocked forever after its cluster was replaced

**Found by** an independent tester (a model) of the fixes to transactions and restores.

**How it showed.** Most `Update` and `WaitAndClaim` calls without a deadline still blocked 60 s after a new cluster had taken the addresses.

**Cause.** Only reruns and watches checked for a replacement. A `Commit` or `Abort` was repeated without a limit.

**Fix.** The repetition ends too, and the commit reports `ErrOutcomeUnknown`.

**Test.** `TestCommitInFlightIsUnknownWhenItsClusterIsReplaced`.
