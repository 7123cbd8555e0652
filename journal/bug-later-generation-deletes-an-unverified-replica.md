# After `recover`, a returning group deleted its removed replica without a verification

**Found by** a reader (a model) of [the verification of removals](bug-removed-replica-deleted-before-verification.md), as a lead. It is shown only by a test.

**Symptom.** A removed replica outlasts a recovery, and its node is desired again. The leader's first message deleted it, although it had the only readable copy of a key.

**Cause.** A message of a later generation did not wait for the verification, on the assumption that the old checkpoint repairs nothing. An assembly does use it while the leader's log has its last entry.

**Fix.** The replica waits whenever the new ID is higher than its own. The leader's log has then passed the old ID, so it confirms the removal as in one generation.
A lower ID means that the recovery has discarded the replica's addition. No member would confirm that removal, so such a replica was still deleted at once, until [a later fix](bug-recovery-discards-the-addition-of-the-only-readable-copy.md).

**Cost.** The new replica starts later by the leader's verification, as without a recovery.

**Test.** `TestReplicaThatIsAddedAgainAfterARecoveryOutlastsDamageThatNoMemberHasFound` failed with `no replica serves group 0`.

## A refuted lead: vote requests

A vote request to the next incarnation also deletes the replica at once. But Raft asks only voters, and an added replica becomes one only after it has caught up as a learner, or through a recovery that found it with data.
Its node has thus already given up the earlier incarnation, and has installed a snapshot, for which the sender has read its whole checkpoint. That is the verification.
The earlier incarnation can meet such a request only on a restored copy of the disk, and then the group may need the vote.
