# The example workers overwrote releases, and made none

**Found by** an independent tester (a model) of the job queue. The second part followed from a report that a delayed claim can use a job's last attempt.

**How it showed.**

1. A Go worker released its claim while a Python or Node.js worker ran the job. That worker's retry restored the old `Attempt`, and the job died with an attempt left.
2. An example worker left a claim of unknown outcome, or returned a lease that was already revoked. The attempt counted, also if it was the last.

**Cause.** The examples put their copy of the record with a condition on the lease only. They had neither the renewal nor the release of `WaitAndClaim`.

**Fix.** The record has a condition too. If one fails, the worker reads both keys, and decides again if the lease is still its own. A claim renews a lease of which less than half remains.
If that fails, or the outcome is unknown, the worker aborts the transaction unless it has committed, and releases the claim in the background. After that abort, no delayed copy of the `Commit` can take effect. An empty claim sends no `Commit`.

**Not reproduced.** The same report said that a pool of workers twice missed available jobs in an outage. That pool is not part of this code. `TestExampleWorkersPassJobsOnAnUnavailableShard`, which checks the same for the examples, passed 5 of 5 runs after the fix.

**Tests.** `TestExampleWorkersKeepTheReleaseOfAnEarlierClaim`, `TestExampleWorkersReleaseARevokedClaim` and `TestExampleWorkersReleaseAClaimOfUnknownOutcome` failed before, in both languages.

**Cost.** A completion or retry sends the payload twice. A lost lease costs one more `Read`.
