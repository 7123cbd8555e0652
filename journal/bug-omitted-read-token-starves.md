# A gateway commit that omitted a read token starved on a contended key

**Found by** an independent tester (a model) of the gateway.

**How it showed.** Despite its retry token, such a transaction needed 37 to over 200 attempts.

**Cause.** The refusal of its first prewrite released its spans. The waiting writers committed while the gateway fetched the registered reads.

**Fix.** A commit that fails with `ErrReadsOmitted` keeps its spans. The repeated commit releases them, or else the hold timeout does.

**Test.** `TestCommitThatOmitsReadsKeepsItsSpans`.
