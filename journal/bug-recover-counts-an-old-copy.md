# `recover` reported no loss beside an old copy, or chose a forked log

**Found by** the project's own expected failure, and by independent testers (models) of the known issues and of earlier fixes.

**How it showed.** Exit code 0, and 20 of 20 acknowledged writes gone, after a node had rebooted on an old copy or returned from a snapshot with its memory.
Two variants used copies that the manual called detectable. In another, a restored leader's longer log replaced an acknowledged entry that a survivor had.

**Cause.** A disk counted unless evidence refuted it, and the source was chosen among all logs by term and index.

**Fix.** [Only proven replicas count](recover-verdict.md), and the source of a lossless plan is one of them.

**Tests.** `TestRecoverRefusesACopyThatIsNewerThanTheOtherSurvivor` got no error before the fix. `TestEachMajorityNeedsACurrentReplica`,
`TestSourceOfALosslessPlanIsCurrent` and `TestModelWithRecover` check the planner, and `TestRecoverAfterOverlappingFailures` the command and the advice.

**Cost.** `--confirm-current` after a restart or a pause. Tests that recover a restarted node now pass it, for all nodes where they check other evidence.
