# `recover` reported success for a copy that it had not verified

**Found by** an independent tester (a model) of `recover`, after [the log became part of the verification](bug-recover-misses-a-damaged-log.md).

| symptom | cause | fix | test, which failed before |
| --- | --- | --- | --- |
| The survivor moved its store aside during the verification and restarted empty. The command exited with 0. | A shard that the answer omitted counted as moved, which was no error, and any process could answer. | The request names the inspected process. An omitted shard is an error unless another copy is intact. | `TestRecoverReportsNoSuccessAfterARestartDuringTheVerification` |
| Exit code 0 beside a damaged or deleted engine manifest. The next restart emptied the cluster. | Nothing read the manifest of a running engine. | `Engine.VerifyManifest` reads it from the device up to its synced size. | `TestRecoverReportsNoSuccessBesideADamagedManifest` |
| Exit code 0 without the engine's `marker.format-version` file, which the next start needs. This was a tester's lead. | The verification read only the markers of the manifest. | `VerifyManifest` compares that marker with the open database. | `TestRecoverReportsNoSuccessWithoutTheFormatMarkerOfTheEngine` |
| A repeated command exited with 0 beside a damaged log, once a learner had the checkpoint. | It counted every member that needed no snapshot, which is right only after a seal. | It counts a learner only if that has the committed position. | `TestRepeatedRecoverCountsNoLaggingLearnerAsACopy` |
| `status` advised starting the retired nodes. | The learner's snapshot still listed them as voters. | `listElectors` omits removed nodes. | `TestShardWithoutALeaderWaitsForNoRetiredNode` |

**Cost.** The command exits with 1, and must be repeated, if the node of the only intact copy restarts or gives up that replica during the verification.

The node then [moved that copy aside](bug-recovery-source-is-moved-aside.md), which is a bug of its own.
