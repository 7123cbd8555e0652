# A backup's acknowledged pin was lost at a change of the metadata leader

- Found by an independent tester (a model) of the operator's tools. A backup with `--timeout 10m` was paused for 20 s just after its start, and the metadata leader was killed. The backup then failed with "the snapshot expired".
- Cause: the leader acknowledged the pin after confirming its leadership, but proposed it only at its next tick, up to 1 s later.
- Fix: a new pin is proposed at once, and acknowledged when it is committed. A renewal still waits only for the confirmation, so a leader change can shorten the grace period by one tick, which the pin's additional lifetime of 10 s covers.
- Cost: one log entry of the metadata group at the start of a backup.
- Tests: `TestAcknowledgedReplicatedPinSurvivesAnImmediateLeaderChange`, which failed before the fix, and `TestUncommittedReplicatedPinFailsAtALeaderChange`. The tester's script passes.
