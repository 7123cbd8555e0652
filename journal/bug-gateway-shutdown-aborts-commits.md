# A graceful shutdown aborted the gateway's commits in progress

**Found by** an independent tester (a model) of the gateway, by reading. An earlier check had seen 4 of 1,361 uncontended transactions
[abort during graceful restarts](independent-check-of-interfaces.md), without finding a cause.

**Cause.** A closing coordinator aborts the commits that have not sent `Commit`, because a Go client that closes will not finish them. The gateway's caller does:
it sends the same request to another node, which then found the abort. A crash of the node was gentler than its shutdown.

**Fix.** A repeatable commit ends with an unknown outcome and keeps its locks for the repetition.

**Test.** `TestDrainLeavesAResumedCommitToItsRepetition` failed before. On 3 processes with 24 uncontended callers and 10 graceful restarts, 16 of 5,768 transactions aborted before, and 0 of 5,584 after (one run each).

**Cost.** If the caller does not repeat its `Commit`, its keys are blocked for the lock TTL (2 s), as after a crash.
