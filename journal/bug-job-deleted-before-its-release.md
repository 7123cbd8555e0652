# A job is deleted unrun while its worker is paused (open)

**Found by** an independent tester (a model) of the suspected bugs.

**How it shows.** A worker pauses between the commit of its claim and the return of `WaitAndClaim`. The job has one attempt, so `RequeueStalled` makes it `Dead`. If the pause also outlasts the
application's retention of dead jobs, the job is deleted, and nobody ever receives it.

**Why no complete fix exists.** Take two runs. In one, the worker pauses just before the return. In the other, it returns, starts the job and crashes. It sends nothing in between, so the cluster has the same state in both
for as long as the pause lasts. A further confirming transaction only moves that point: some last message precedes the return. In the second run, the job must not run again, and `DeleteOldest` must delete it after a
finite time, or jobs that crash their workers fill the disk. So it is deleted in the first run too. A process that dies before its release commits is the first run with a pause that never ends.

I first claimed the same of a closed client. That was wrong: its process runs and knows its releases, so [`Close` now waits for them](bug-close-drops-releases.md).

Only the resumed worker can tell the runs apart, so only it could store the job again. It finds the record absent, which has three causes:

1. The retention has deleted the job unrun.
2. The job has run under another worker, and was deleted afterward.
3. The application has acted on the dead job in the transaction that deleted it: it has enqueued a replacement, or refunded an order.

Storing the job is right only in the first case. A tombstone could exclude the second, but could never be removed. The first and the third are the same call with the same arguments.

**Failed attempt.** I let the release store the job again if `MaxAttempts` is 1, which excludes the second case without a tombstone. The tester's scenario passed. But a job that the application had replaced in one
transaction was then `Ready` beside its replacement (`TestLateRelease`, "restores no job that an application has replaced"). That turns an at-most-once job into a duplicate, and breaks the promise that an operation commits together with the caller's writes. I dropped it.

**Narrowed.**

- A release [no longer gives up](bug-release-gives-up-after-a-pause.md), and the example workers [release too](bug-example-workers-ignore-releases.md).
- A job with the largest payload of an earlier version has no space for `UncountedClaims`, so its release failed. It now gets a further attempt: its `MaxAttempts` rises, and its `Attempt` keeps the claim. The case of `TestLateRelease` failed before.
- A release [outlasts `Close`](bug-close-drops-releases.md).
- The sample worker never deleted dead jobs, which left the choice of a retention to its readers. It now keeps them for a week.

**Test.** `TestJobOutlivesItsDeletionBeforeARelease` is an expected failure.

[A later entry](queue-delivery-bounds.md) extends the proof to every design.
