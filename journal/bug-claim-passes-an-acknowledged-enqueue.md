# A claim could pass an older job whose enqueue was acknowledged

**Found by** a developer (a model), as the limit of [the rule for empty pages](empty-scans.md). An independent tester (a model) of the clients showed it on processes without a fault, in 48 of 1,500 claims.

**How it showed.** The `Finalize` of an insert is late or lost, as when its producer exits. A `SkipLocked` scan then returned a later entry, although both commits had preceded its snapshot.
So `Claim` took two jobs of a partition in the wrong order. It did not report `ErrEmpty`, and lost no job.

**Cause.** Only an empty page waited for the outcomes of its locks.

**Fix.** A page with entries applies the same rule to the inserts that precede its last entry. It does not wait for a deletion, or a put of a stored key: those are other workers' claims.

**Test.** `TestSkipLockedPageOmitsNoEarlierEntryWhoseInsertWasAcknowledged` failed before.

**Cost.** A scan beside such an insert waits for its commit, or for about 35 ms and a query, and an early one is repeated. At the start of an outage of the insert's primary, it waits 0.5 s.
The leader keeps its locks in key order from the first `SkipLocked` scan on.
In three alternating runs of 4 s on 4 busy CPUs, `bench jobqueue` had 13,900, 18,100 and 16,300 txn/s before, and 14,300, 17,100 and 12,700 after. That is too noisy to show or exclude a cost.
