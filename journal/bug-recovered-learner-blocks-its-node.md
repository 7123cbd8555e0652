# A learner from which `recover` restarted a shard kept its node from holding that shard again

**Found by** an independent tester (a model) of [the fix for a discarded addition](bug-recovery-discards-the-addition-of-the-only-readable-copy.md). The released version has it too.

**Symptom.** `recover --accept-data-loss` restarted a shard from a learner that had not received its own addition. Its replica was later moved away, and the shard placed on its node again.
The new replica never started, `node drain` timed out, and the shard stayed at two copies.

**Cause.** The source kept its ID, which holds the index of its addition (2,038), while the new log ended at 129. No member confirmed its removal below that index,
and the node's next ID was lower, so the old replica or its tombstone dropped every message to the new one.

**Fix.** Before a leader removes a member whose ID exceeds its log, it appends empty entries up to that index, at most 4,096 at a time.
The removal then follows the index of the addition, as everywhere else. No format, message or rule of the recipient changes.

**Rejected designs.** Padding the log in the recovery itself would take one record of unbounded size. A recipient that accepts a lower ID would need a durable mark to tell it from a stale message.

**Tests.** `TestNodeOfARecoveredLearnerGetsAnotherReplica` failed because the removed replica stayed. The tester's drain on real processes now finishes.

**Cost.** Such a removal waits at least one heartbeat interval per 4,096 discarded entries.

**Open.** A leader of the previous release removes the replica without the padding, and nothing repairs the lower ID afterward, since no leader knows the old one
(`TestNodeOfARecoveredLearnerGetsAnotherReplicaAfterARemovalByThePreviousRelease`, an expected failure).
