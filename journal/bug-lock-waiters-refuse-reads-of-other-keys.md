# The readers of one lasting lock made a shard refuse reads of other keys

**Found by** an independent tester (a model) of the fixes to replication. It was a regression of [the confirmation of reads](leader-rollback.md).

**Symptom.** Beside 12,000 readers of one prepared key, 65 of 92 reads of an unlocked key got `ErrOverloaded`. Before that change, 3 of 81 did.

**Cause.** Every read now waits for a confirmation, and that wait shared its count and its memory with the waiters of locks, which can stay indefinitely.

**Fix.** It has its own count and budget. Afterward 0 of 272, 0 of 287 and, on overloaded CPUs, 2 of 83 such reads failed. The rest probably waited for something else, such as the oracle, which still shares the budget.

**Cost.** Up to 1/32 of `--memory-limit` more.

**Test.** `TestLockWaitersLeaveRoomForReadsOfOtherKeys`.
