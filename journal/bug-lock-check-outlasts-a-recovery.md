# A lock check under expired watermarks stayed valid across a recovery

- Found by an independent tester (a model) of the core, from the code. Reproduced with nodes in virtual time, not with processes.
- Symptom: a secondary confirmed its lock and then lost it. The primary committed without another check, so the transaction was partly applied.
- Cause: a check was reused while the fence was unchanged, but expired watermarks make the leader assume the highest fence. That value hid both the passage of time and a fence that had arrived.
- Fix: a check records the received fence, without assumed ones, and a deadline of the watermarks' TTL from its start. It is valid while that fence is unchanged, and either its deadline or that of the watermarks has not passed.
- Insufficient attempt: with only that change, the slowest of 50 concurrent commits at a round trip of 1 s took 32 s instead of 10 s. An `InspectLock` waited for an earlier confirmation of the leadership, so a check took up to three round trips. It now starts its own confirmation, and the slowest takes 9 s.
- Cost: while the watermarks are expired, a commit of several shards needs a check that ends within 2.5 s, whether the delay is distance or overload. Such commits finish at a round trip of 1.2 s, and no longer at 1.5 s. At 2 s, the cluster issued no timestamp before either.
- Tests: `TestLockCheckUnderExpiredWatermarksDoesNotOutlastARecovery` (before: committed instead of aborted in all four cases), `TestConcurrentCommitsFinishAtARoundTripOfOneSecond`.
