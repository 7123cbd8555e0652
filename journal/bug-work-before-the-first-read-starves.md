# An `Update` that worked before its first read starved

**Found by** an independent tester (a model) of the transaction core.

**How it showed.** A function that worked for 1.5 s and then rewrote a contended counter failed 28 attempts in 45 s.

**Cause.** The hold timeout starts at the grant, but was derived from the time since the previous snapshot, which `Update` takes at the first read.

**Fix.** A holder's duration counts from its grant. Such a call commits in its third attempt, because the first has no grant.

**Tests.** `TestHoldTimeoutIncludesTheWorkBeforeTheFirstRead`, and the first case of `test/sim/testdata/contention/reruns`.
