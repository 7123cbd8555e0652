# After a forward clock step, a waiting worker missed new jobs

**Found by** an independent tester (a model) who followed bug reports of similar stores.

**How it showed.** A worker's wall clock stepped forward by an hour during `WaitAndClaim`. New jobs did not wake it.

**Cause.** A watch fixes the offset between the wall clock and the monotonic clock when it starts.

**Fix.** `WaitForDueEntry` compares the two clocks once a second, and starts a new watch once they differ by 50 ms. It costs a goroutine per waiter.
The gateway's `Wait` ends within 50 s, and its caller then sends a new time.

**Test.** `TestWaitForDueEntryFollowsAStepOfTheWallClock`. It needs the injected clock of the fix, so the failure before it was shown only on real processes.
