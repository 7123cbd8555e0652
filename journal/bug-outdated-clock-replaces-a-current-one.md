# The clock of an earlier process replaced the bound for the current one

**Found by** an independent tester (a model) of recent fixes, as a lead from reading [the fix that passes on clocks](bug-unheard-process-loses-any-time.md). A test of the monitors confirmed the missed detection.
It was not run on virtual machines.

**Symptom.** Node C has never heard the current process of V, and has its bound from their leader. The leader of another group, which has heard only an earlier process of V, reports that one to C.
If V is then restored from a snapshot, C does not notice any lost time, so the two can elect a leader without acknowledged writes.

**Cause.** A node kept one reported bound per peer, and a report of any other process replaced it. A delayed direct message of an earlier process replaced the direct bound in the same way.

**Fix.** A node keeps one bound per process of a peer. Process IDs have no order, so it keeps the 64 that were named last. Every such bound is still a lower bound, so none interrupts a healthy process.

**Rejected**, by reasoning: one bound per reporter, which that reporter's own delayed message could replace.

**Cost.** At most 1.5 KiB per peer, and a mutex for each report of an unheard process. No message changes.

**Test.** `TestClockOfAnEarlierProcessDoesNotHideLostTime` failed before. It covers both kinds of replacement, each with a control.
