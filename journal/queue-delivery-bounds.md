# What no claim protocol can promise

Three open bugs of the queue were each argued against one design: [the expired lease](bug-claim-returns-an-expired-lease.md), [the deleted job](bug-job-deleted-before-its-release.md) and
[the repeated attempt number](bug-attempt-number-repeats.md). This entry proves them for every design, and lists the promise that each alternative gives up. It is reasoning by a model, and none of the alternatives was built.

**Assumptions.** A process or a message can be delayed for any time, and the cluster cannot tell that from a crash. A job can crash its worker before that sends anything. An effect of a job is outside the store.

## Lemma: the cluster cannot know whether a claim was delivered

Take any protocol, and a run in which a worker starts a job. Let *m* be the last message that the worker sends before that start. Compare:

- **Run D.** The worker starts the job, and crashes before its next message.
- **Run P.** The worker pauses after *m* and before the return of the claim, for a time of our choice.

Until the pause ends, the cluster receives the same messages at the same times. So all other programs get the same answers in both runs. More transactions only change which message is *m*.

## Attempt numbers

Let the worker of claim A be that of the lemma, with no limit of attempts.

1. In D, the job must run again, or every crash strands a job. That delivery B is the second, so it shows 2.
2. By the lemma, B shows 2 in P as well, where it is the first delivery. **So `Attempt` cannot equal the number of deliveries.**
3. Let the pause end. A's lease is lost, so A is not returned. After B's retry, delivery C is the second. If it shows 2, it repeats B's value. Any other value counts a claim that was not returned.

**So distinct values contradict "a claim that is not returned is no attempt".** The queue offers both, in two fields: `Job.Attempt` converges to the deliveries, and `Lease.Attempt` is distinct.

## Deletion

Let the job have one attempt.

1. In D, it must not run again, and must become `Dead`. `DeleteOldest` must return it after a finite time *t*, since applications free space and handle failures that way.
2. Choose a pause above *t*. By the lemma, the job is deleted in P, together with whatever the application writes in that transaction.
3. If the process then exits, nothing remains that could run the job. If it resumes, it cannot know whether that transaction has replaced or cancelled the job, so storing it again can run it twice.

**So a limit of attempts, a finite retention and "every job is delivered" cannot all hold.** An application picks the one to lose: `MaxAttempts` 0 never makes a job `Dead` by a revocation, and a dead job stays until it is deleted.

## The lease of `Claim`

`Claim` returns `Expiry` by value before its caller commits. The caller decides when to commit, and the response can be delayed beyond any `Expiry` after the decision. `Commit` can then report success, which is
the bug, or an error, which denies writes that are committed. It cannot change the caller's copy. **So no design makes that value outlast the commit.** Even `WaitAndClaim` promises its half lease only as of its last check.

## Alternatives

| design | what it gives up |
| --- | --- |
| Claim, then confirm in a second transaction before the return. | Nothing, and it gains nothing: the confirmation is *m*. |
| Count the attempt after the return, by a background transaction or the first heartbeat. | In D nothing is counted. A job that crashes its worker runs without limit, and its deliveries all show 1. |
| Never delete a dead job whose delivery is unconfirmed. | In D the job stays for ever, and `DeleteOldest` returns `ErrEmpty` beside it. In P it stays `Dead` if the process exits. |
| Return every committed claim, even a revoked one, and have no releases. | `Attempt` is then distinct, but the lease is lost: a worker that checks `Expiry` skips the job, and one that does not runs it beside B. A cancelled call cannot return it at all. |
| Hold the job until A's worker answers. | In D, the job is stranded. |
| Abort a commit whose lease has expired. | It covers only delays before the decision. A transaction that takes longer than `LeaseDuration`, such as one that claims and completes its job, would never commit. |
| Start the stored lease at the commit. | The returned `Expiry` is as stale as before, and no longer the stored one, which `CompleteIf` needs. |

## Verdict of an independent reviewer (a model)

- **The lease of `Claim`: proven.** The response to a decided commit can be delayed beyond any value that was returned before it.
- **Deletion: proven if the process exits,** since the lemma covers any number of messages. If it resumes, it is a trade-off: the worker still has the record and could store it again, which would break "a deletion is final".
- **Attempt numbers: a trade-off.** That `Job.Attempt` cannot equal the number of deliveries is proven. Distinct values are possible, as `Lease.Attempt` shows, but would break "a claim that is not returned is no attempt".
