# `bench jobqueue --gateway` reported false violations in a rolling restart

**Found by** an independent tester (a model). The stored data was right.

| cause | fix |
| --- | --- |
| A stopping node releases its claims. The verifier compared `Lease.Attempt`, which counts them, with `Job.Attempt`, which does not. | It adds `Job.UncountedClaims`, and workers keep that count for their leases. |
| The client took a broken connection, which has the code `internal`, for a definite failure, and so missed commits. The previous release does that too. | It repeats a call unless the node itself has sent the error. The errors within a stream are marked as such, or a conflict would be repeated until the timeout. |

**Tests.** `TestRunningJobWithAReleasedClaimMatchesItsLease` and `TestCallIsRepeatedAfterABrokenConnectionButNotAfterAnErrorOfTheNode`.
