# The withdrawal of an interrupted `recover` left a survivor frozen

**Finder.** An independent tester (a model) of `recover`. It was a regression of [ef89b142](bug-interrupted-recover-stays-frozen-beside-a-hung-disk.md).

**Symptom.** A survivor crashed during the freeze, and the operator interrupted the command. Another survivor restarted before the first returned.
The first then stayed frozen, 3 of 8 shards had no leader, and a repeated command needed `--confirm-current`. No data was lost.

**Cause.** `Run.Interrupt` erased the promises of the nodes that it reached, and a node remembers a withdrawal only in memory. To the takeover, such a node
after a restart looks like one that has started the generation and lost its disk.

**Fix.** `Run.Interrupt` withdraws only at cluster version 4, which has no takeover. From version 5 on, all promises stay, and the takeover undoes the run.

**Tests.** `TestTakeoverUndoesARecoverInterruptedWhileASurvivorIsDown` failed before. The test of the withdrawal now runs at version 4. There was no failed attempt.

**Cost.** From version 5 on, the pause ends 15 s after an interruption, and only once every survivor answers, as before ef89b142.

**What remains.** The withdrawal of a takeover, or of a command whose plan is void, has the same weakness (`TestSurvivorThatMissedAWithdrawalResumesAfterARestartOfAnother`).
Durable withdrawn run IDs would remove it. That changes the identity record and the takeover's proof, and no time was left for an independent test.
