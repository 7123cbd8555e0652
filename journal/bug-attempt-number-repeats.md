# Two deliveries can show the same `Job.Attempt` (open)

**Found by** an independent tester (a model) of recorded histories, 9 times.

**How it shows.** Claim A is never returned, and is revoked. Claim B is delivered with `Attempt` 2. A's release lowers the stored value to 1. After B's retry, claim C is delivered with `Attempt` 2.

**Why no fix exists.** C is the second delivery, so its value is right. B's is wrong, but at B's commit [nobody can know](bug-job-deleted-before-its-release.md) that A was not delivered.
B could wait for A's worker, which may have crashed. C could show 3, with `MaxAttempts` raised, but then `Attempt` would be wrong for good instead of once.

`Lease.Attempt` is distinct for each claim. The manual and the field's comment now say which to use.

**Test.** `TestDeliveriesHaveDistinctAttemptNumbers` is an expected failure.

**An independent reading** by a tester (a model) agrees that `Attempt` cannot always equal the deliveries. Distinct values are possible, at the price that this entry rejects.

**Failed attempt.** I let a release that finds a later counted claim raise `MaxAttempts` and keep `Attempt`, unless the job has finished. C would then show 3.
Three cases of `TestLateRelease` failed, as did the setup of the test above: the stored `Attempt` was 2 after one delivery. It stays too high for the rest of the job's life, and `MaxAttempts` is no longer the enqueued value.
That breaks the promise that an unreturned claim is no attempt, and makes every later value wrong instead of one. I dropped it.

A second variant keeps the record exact, and raises only the value that a claim returns (reasoned). A claim and `GetJob` would then disagree, and the second delivery would still show 3.
So `Attempt` can end up equal to the deliveries, or be distinct, but not both.

[A later entry](queue-delivery-bounds.md) extends the proof to every design.
