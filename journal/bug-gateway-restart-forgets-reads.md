# After a restart, a leader aborted open gateway transactions that omitted no token

**Found by** an independent tester (a model) of the gateway.

**Symptom.** 20 of 20 uncontended transactions aborted, also those without a read, once their shard's leader had taken a checkpoint, restarted and regained its leadership.

**Cause.** A checkpoint stored only the highest registered start timestamp. It became the floor of the [registry](bug-gateway-omitted-read-token.md), which knew nothing of earlier transactions.
A replica that started from a snapshot did the same.

**Fix.** From cluster version 5 on, a checkpoint stores the registry's floor and token hashes. A digest alone would not do, since a read that is repeated after the restart must not count twice.
The field may differ between replicas, as their evictions do. Any replica's copy is valid for any other: it is complete above its own floor.

**Rejected.** Delaying the leadership until the safe point has passed the floor. That fails if all replicas restart, and a pinned snapshot delays it without bound.

**Tests.** `TestLeaderThatStartsFromACheckpointKnowsTheRegisteredReads` and `TestCheckpointKeepsTheFloorOfForgottenReads` failed before.
`TestLeaderThatStartsFromACheckpointTrustsOnlyLaterRegistrations` covers version 4, which keeps the aborts until the upgrade is finalized.

**Cost.** At most 18 bytes of each checkpoint for each registered read of an undecided transaction above the safe point. The contents of tokens are still not replicated, so a commit that omits one aborts after a leader change.
