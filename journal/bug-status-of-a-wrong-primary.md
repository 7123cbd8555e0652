# `GetStatus` with a wrong primary said aborted for a committed transaction

**Found by** an independent tester (a model) of transactions, beside [another bug](bug-wrong-primary-hides-a-commit.md).

**Cause.** The shard of the wrong key has no record, or has collected its secondary record after about 10 s. Below the horizon, a missing primary record means aborted.
A refused `Abort` with that ID also leaves a rollback marker there, but is not needed for the wrong answer.

**Fix.** Both answers list no participants, unlike the abort of a transaction that had a record. For those, `GetStatus` inspects the other shards, as `Abort` and `Resolve` visit them,
and fails with `ErrWrongPrimary` if one has a prepared or committed record of that start timestamp. The real primary keeps its record for the outcome retention.
A secondary's rollback marker no longer refuses an inspection with another primary, so a wrong `Abort` cannot make the right ID fail.

**What remains.** If the real primary's shard is unreachable, the answer is still aborted. The reachable shards are then in the same state as for a right ID whose transaction
aborted without a record, so no rule can tell the two apart. An error for both would take the outcome from correct callers whenever any shard is down, right after
their `Abort` has returned it. A checksum in the ID does not help one that a caller builds from its fields.
The IDs of gateway transactions are not checked: their text has a checksum, and `GetOutcome` promises to need one shard. Only a Go program that parses one and changes `Primary` can get the wrong answer.

**Tests.** `TestGetStatusRefusesAWrongPrimaryWhoseShardHasNoRecord` and `TestMarkerOfAnotherPrimaryDoesNotRefuseAnInspection` failed before.
`TestGetStatusRefusesAWrongPrimaryWhileTheRightOneIsUnavailable` is an expected failure.

**Cost.** `GetStatus` of a transaction that aborted without a record sends one request to each shard, and waits until each has answered or is known to be unreachable.
