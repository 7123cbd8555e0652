# Two deliveries can show the same `Job.Attempt` (open)

**Found by** an independent tester (a model) of recorded histories, 9 times.

**How it shows.** Claim A is never returned, and is revoked. Claim B is delivered with `Attempt` 2. A's release lowers the stored value to 1. After B's retry, claim C is delivered with `Attempt` 2.

**Why no fix exists.** C is the second delivery, so its value is right. B's is wrong, but at B's commit [nobody can know](bug-job-deleted-before-its-release.md) that A was not delivered.
B could wait for A's worker, which may have crashed. C could show 3, with `MaxAttempts` raised, but then `Attempt` would be wrong for good instead of once.

`Lease.Attempt` is distinct for each claim. The manual and the field's comment now say which to use.

**Test.** `TestDeliveriesHaveDistinctAttemptNumbers` is an expected failure.

**An independent reading** by a tester (a model) agrees that `Attempt` cannot always equal the deliveries. Distinct values are possible, at the price that this entry rejects.
