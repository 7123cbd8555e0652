# An overloaded key granted each turn too late to be used

**Found by** an independent tester (a model) of the wait queue's fixes, before their release.

**How it showed.** 50 calls of `Update` per second, with a function of 450 ms and a timeout of 2 s, committed 7 times in 30 s instead of 66.

**Cause.** After [this fix](bug-callers-behind-an-expired-lock-are-refused.md), a waiter stayed until a quarter of its remaining time was left, which was less than one attempt. The oldest waiter got each grant, and timed out as the holder.

**Fix.** The coordinator measures the part of an attempt outside of its reads and its commit, which no lock prolongs. The rerun leaves the queue 1.25 times that before its deadline, but may wait for half of its remaining time.
The same load commits 70 times. A function of 600 ms, which had the collapse before that fix too, commits 52 times instead of 3.

**Cost.** After a function has stalled once, its rerun may be refused at half of its remaining time instead of three quarters. A function above a third of its timeout can still get grants that it cannot use.

**Test.** `TestRerunLeavesTheQueueWhileItsFunctionCouldStillFinish`. `TestOverloadedKeyKeepsItsRateWithAFunctionAboveAThirdOfItsTimeout` is an expected failure:
in 20 s of virtual time, that load commits 42 times with a function of 450 ms, and twice with one of 700, 800 or 900 ms. No fix of that was attempted.
