# `GetStatus` with a wrong primary said aborted for a committed transaction

**Found by** an independent tester (a model) of transactions, beside [another bug](bug-wrong-primary-hides-a-commit.md).

**Cause.** The shard of the wrong key has no record, or has collected its secondary record after about 10 s. Below the horizon, a missing primary record means aborted.
A refused `Abort` with that ID also leaves a rollback marker there, but is not needed for the wrong answer.

**Fix.** Both answers list no participants, unlike the abort of a transaction that had a record. For those, `GetStatus` inspects the other shards, as `Abort` and `Resolve` visit them,
and fails with `ErrWrongPrimary` if one has a prepared or committed record of that start timestamp. The real primary keeps its record for the outcome retention.
A secondary's rollback marker no longer refuses an inspection with another primary, so a wrong `Abort` cannot make the right ID fail.

**While the real primary's shard was unreachable**, the answer was still aborted, also from `Abort` and `Resolve`, with `ErrCleanupPending`. I had argued that no rule can tell that from a
right ID whose transaction aborted without a record. The shards cannot, but the ID can: one that the cluster has issued has the right primary.

- An ID that names no cluster was built by its caller. Its abort is reported only if a record lists the participants, or every shard has answered. Otherwise the call fails with that shard's error.
- A `TxnID` keeps a hash of its exported fields, and names no cluster once they have changed. That also covers the ID of a gateway transaction. The text form has a checksum.

**Tests.** `TestGetStatusRefusesAWrongPrimaryWhoseShardHasNoRecord`, `TestMarkerOfAnotherPrimaryDoesNotRefuseAnInspection`, `TestGetStatusRefusesAWrongPrimaryWhileTheRightOneIsUnavailable` and
`TestChangedTxnIDNamesNoCluster` failed before. `TestAbortRefusesAWrongPrimaryWhileTheRightOneIsUnavailable` covers `Abort`, and `TestOutcomeOfAnIssuedIDNeedsOnlyItsPrimary` the issued IDs.

**Cost.** `GetStatus` of a transaction that aborted without a record sends one request to each shard, and waits until each has answered or is known to be unreachable.
With a built ID, it fails while any shard is unavailable, even if the primary is right.
