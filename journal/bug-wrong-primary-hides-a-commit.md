# After an `Abort` with a wrong primary, the right ID no longer returned the commit

**Found by** an independent tester (a model) of transactions, from a lead.

**Symptom.** 30 s after a commit, an `Abort` that named another of its keys was refused. `CommitPrepared`, `Abort` and `Resolve` with the right ID
then returned `Pending` and `ErrWrongPrimary`.

**Cause.** The secondary had collected its record, so it took the wrong `Abort` as one for a primary, and stored a rollback marker. It then refused the right `Finalize`,
and the coordinator took that refusal as proof that its own ID was wrong. The same hid the abort of a transaction that had no record yet.

**Fix.** An aborted record of another primary accepts a `Finalize` that aborts, and below the horizon one that commits. The marker excludes every lock
of its start timestamp, so nothing is left to do. Only a prepared or committed record proves an ID wrong, and the real primary has one.
The record does not change, so replicas of both releases still agree, and old clients get the fix.

**Not changed.** The marker stays: its shard cannot tell a wrong primary from a right one without a record. `GetStatus` therefore [asks the other shards](bug-status-of-a-wrong-primary.md).

**Tests.** `TestFinalizeSucceedsOnTheMarkerOfAnAbortWithAWrongPrimary` failed before. `TestOtherPrimaryChangesNothing` now expects success in that one cell.

**Cost.** An `Abort` with a wrong primary of a transaction that is aborted on all its shards succeeds, instead of returning `ErrWrongPrimary`.
