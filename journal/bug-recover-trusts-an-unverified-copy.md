# `recover` reported success for a copy that it had not verified

**Found by** an independent tester (a model) of `recover`, after [the log became part of the verification](bug-recover-misses-a-damaged-log.md).

| symptom | cause | fix | test, which failed before |
| --- | --- | --- | --- |
| The survivor moved its store aside during the verification and restarted empty. The command exited with 0. | A shard that the answer omitted counted as moved, which was no error, and any process could answer. | The request names the inspected process. An omitted shard is an error unless another copy is intact. | `TestRecoverReportsNoSuccessAfterARestartDuringTheVerification` |
| Exit code 0 beside a damaged or deleted engine manifest. The next restart emptied the cluster. | Nothing read the manifest of a running engine. | `Engine.VerifyManifest` reads it from the device up to its synced size. | `TestRecoverReportsNoSuccessBesideADamagedManifest` |
| A repeated command exited with 0 beside a damaged log, once a learner had the checkpoint. | It counted every member that needed no snapshot, which is right only after a seal. | It counts a learner only if that has the committed position. | `TestRepeatedRecoverCountsNoLaggingLearnerAsACopy` |
| `status` advised starting the retired nodes. | The learner's snapshot still listed them as voters. | `listElectors` omits removed nodes. | `TestShardWithoutALeaderWaitsForNoRetiredNode` |

**Cost.** The command exits with 1, and must be repeated, if the node of the only intact copy restarts or gives up that replica during the verification.

## Open: the only copy is moved aside

A node that a recovery has left with the only copy of a group still moves its store to `damaged-TIME/` after damage to its manifest. The running node [now repairs its log](only-copy-releases-a-damaged-log.md).
`TestOnlyCopyAfterARecoveryStaysInPlace` is the expected failure. It covers the manifest at a restart.

Writing `ONLY_COPY` at the start of a generation was considered and not attempted:

- The file must go once every group of the node has a second voter. The cluster map cannot tell, because it lists a learner's node at once. A file that stays keeps an ordinary damaged node from being rebuilt.
- The store opens neither in place nor after the rename, which deletes nothing. The node would only stay down, with its replicas of all other groups.

What would save the data is a repair from the running process, whose applied state is intact: a new manifest before the next restart.
