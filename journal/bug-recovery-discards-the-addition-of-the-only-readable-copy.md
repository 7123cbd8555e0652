# After `recover`, a learner with a discarded addition was deleted unverified

**Found by** an audit (a model) of the limit of [an earlier fix](bug-later-generation-deletes-an-unverified-replica.md). It is shown only by a test.

**Symptom.** A learner had a snapshot from before its addition, which a lossy recovery discarded. The leader added its node again under a lower ID, and the first message deleted the snapshot.
Both voters had unnoticed damage in one key, so the shard never served again.

**Cause.** A member confirmed the removal of an ID above its log only if the node was not desired, so the replica could not wait for a confirmation.

**Fix.** `hasSuperseded` also holds if that node has another member, and the replica waits as for a higher ID. That only delays a deletion which the next message would have caused.
A leader that sends to the new ID has applied its addition, so it confirms once it has an entry of its generation and intact tables.

**Tests.** `TestReplicaWhoseAdditionIsDiscardedOutlastsDamageThatNoMemberHasFound` failed with `no replica serves group 0`. `TestReplicaWhoseAdditionIsDiscardedIsReplacedByALowerID` checks that the wait ends, at both cluster versions.

**Cost.** The new replica starts later by the leader's verification.

**Limits.** Before `upgrade finalize`, the replica is still deleted at once, because a leader of the previous release would never confirm. A damaged only voter assembles nothing, so the copy then stays on its disk, unused.
