# The only copy after a recovery was moved aside

**Found by** an independent tester (a model) of [`recover`](bug-recover-trusts-an-unverified-copy.md).

**Symptom.** `recover` left a shard one copy. After damage to its manifest or its log, the node moved its store to `damaged-TIME/` and started empty,
with the message that its peers would rebuild it. The manual told the operator to delete that directory once every group served.

**Cause.** Only a cluster of one node marked its store as an only copy. The same assumption discarded a replica whose state was damaged in both of its
tables, as soon as the cluster map listed a second node for every group.

**Fix.** A node from which a recovery restarts a group writes `store/RECOVERY_SOURCE` before it stores the generation. While that file exists, it moves nothing aside
and discards no replica at a start: it exits, and the error names the file. It deletes the file once one of its own reports shows, for each group that it has or is assigned,
a leader of that generation on another node, or itself as a serving leader with a second voter. The identity's writer makes both changes, so a deletion cannot overtake the next recovery.

**Wrong guess.** The file had been rejected because the cluster map cannot tell when it may go. The applied Raft configuration can.

**Tests.** `TestOnlyCopyAfterARecoveryStaysInPlace` was the expected failure. `TestRecoverySourceIsMovedAsideOnceItsGroupsAreReplicated` and `TestRecoverySourceOfAnEarlierProcessIsCleared`
show that a replicated node is rebuilt as before. `TestSecondCopyNeedsEvidenceFromTheCurrentGeneration` and `TestPossibleOnlyCopyWithoutIntactStateIsKeptAlthoughTheMapListsPeers` cover the conditions.
`TestRecoverReportsNoSuccessBesideADamagedEngineManifest` expected the move. It now expects the refusal, and the move after the file's deletion.

On real processes with 16 shards and 50,000 keys, all files were gone at most 4.1 s after the command, in one run each with 1 of 3, 2 of 4, 2 of 5 and 3 of 7 nodes lost.
An only copy whose log segments were missing refused to start, and served its key after their return and another `recover`.

**Cost.** Such a node stays down, with its replicas of other groups, until an operator acts. A recovery takes two more syncs on it, and the file's deletion one flush.

**Limits.**

- The damaged file is not repaired. As in a cluster of one node, its data needs that file, a lost node's directory or a backup.
- A node cannot know that its peers are lost until `recover` tells it. Damage that stops it before then still moves its store aside, which deletes nothing.
- A node of the previous release neither writes nor reads the file.
- A second copy counts even if its tables are damaged.
