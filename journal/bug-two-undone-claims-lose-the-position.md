# A job loses its position if two of its claims are undone after requeues

**Found by** an independent tester (a model) of the job queue. Open, and older than 11c19a1f, which dropped it from the README's row.

**Symptom.** Two Go workers paused in turn before `WaitAndClaim` returned one job, and `RequeueStalled` revoked each claim.
After both releases, the job had `Attempt` 0 but the `ReadyAt` of a requeue, and a later job was delivered first.

**Cause.** A requeue overwrites `ReadyAt`. Only the first claim knows the original, and its release cannot tell a later requeue from a retry.
11c19a1f restored the value that the latest claim had seen, and [has been undone](bug-late-release-removes-a-retry-delay.md), so one undone claim has this effect too.

**Test.** `TestUndoneClaimKeepsItsPositionAfterARequeue/two_claims` is an expected failure. No fix was attempted.
