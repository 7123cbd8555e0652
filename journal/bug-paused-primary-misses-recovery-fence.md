# A paused primary committed a transaction whose lock a recovery had lost

- Found by a code reviewer (a model). A majority of the primary's shard was paused during the broadcast of a recovery fence. Its leader kept its term, and then committed a queued `Commit` without a lock check.
- Cause: the watermarks expired only when a report failed, and a paused node sends none.
- Fix: the watermarks expire 2.5 s after the start of the report that obtained them, and each `Commit` compares that deadline with the clock.
- Cost: while the watermarks are expired, a commit of several shards takes one more round trip and needs all of them.
- Limit: the monotonic clock must advance during the pause, as it does under SIGSTOP. Without a clock, a recovered shard would have to wait for every unreachable shard, or every commit check its locks.
- Tests: `TestPausedPrimaryDoesNotCommitBeforeItLearnsOfARecoveryFence` (before: committed instead of aborted). `TestPrimaryPausedWithItsClockStoppedDoesNotCommitALostLock` shows the limit as an expected failure.
- A [deposed metadata leader](bug-deposed-leader-renews-watermarks.md) could still renew the watermarks.
