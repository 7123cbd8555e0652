# A graceful shutdown aborted the gateway's commits in progress

**Found by** an independent tester (a model) of the gateway, by reading. It may explain the 4 of 1,361 uncontended transactions that
[aborted during graceful restarts](independent-check-of-interfaces.md); that run was not repeated.

**Cause.** A closing coordinator aborts the commits that have not sent `Commit`, because a Go client that closes will not finish them. The gateway's caller does:
it sends the same request to another node, which then found the abort. A crash of the node was gentler than its shutdown.

**Fix.** A repeatable commit ends with an unknown outcome and keeps its locks for the repetition.

**Test.** `TestDrainLeavesAResumedCommitToItsRepetition` failed before.

**Cost.** If the caller does not repeat its `Commit`, its keys are blocked for the lock TTL (2 s), as after a crash.
