# Close dropped the releases of unreturned claims

**Found by** an independent tester (a model) of the queue's fixes, by reading. It refuted [my proof](bug-job-deleted-before-its-release.md) that no fix exists.

**How it showed.** A claim committed, but outlasted the grace period of 1 s after its context had ended. The worker then closed its client, and the job kept an attempt that nobody had received. With one attempt, it became `Dead` unrun.

**Cause.** The claim and its release shared that second, and `Close` knew nothing of releases. The old test injected `ErrClosed` into the release, so no fix could have made it pass.

**Fix.** Each call of `WaitAndClaim` delays `Close` until it has returned and its releases have ended. It registers before its first claim, because `Close` may run concurrently.
`Close` ends such a call, which then releases even a claim that has succeeded: its caller could not complete the job. After 10 s, `Close` proceeds and returns `ErrUnavailable`.

**Not chosen.** A longer wait in `WaitAndClaim` would delay every cancellation during an outage, and miss the releases of calls that have returned other jobs.

**If the outage outlasted those 10 s**, the attempt still counted, although the process ran. An unbounded wait would hang a shutdown. The releases now continue on a second client,
which accepts only the same cluster and is closed after the last of them. `TestReleaseOutlastsTheTimeoutOfClose` failed before. A process that exits [cannot release](bug-job-deleted-before-its-release.md).

**Test.** `TestClosedClientUsesNoAttempt` closes a real client, and reads the job through another. Its three cases failed without the wait.

**Cost.** `Close` can take 10 s longer during an outage, and can return an error. After that error, the process keeps dialing the endpoints until the releases have ended. Each call of `WaitAndClaim` has one more context and goroutine.
