# The example workers left a job dead that the previous release had revoked

**Found by** an independent tester (a model) of the clients, during a rolling upgrade.

**How it showed.** The response to a claim of a job's only attempt was delayed beyond the lease, and `RequeueStalled` of the previous release made the job `Dead`. A Go worker revived it.
The Python and Node.js workers did not, so the job never ran.

**Cause.** That release writes no [revocation list](queue-revocation-list.md), and the examples undid a claim only if its token was in the lease or in the list.

**Fix.** Without a list, they also undo a claim if the stored record is the claimed one, made `Dead`, as Go does.

**Test.** `TestExampleWorkersReleaseAClaimThatThePreviousReleaseRevoked` failed before, in both languages.

**A regression of that fix,** found by another independent tester (a model): a job ran twice although `MaxAttempts` was 1. The examples also released a claim that had aborted, which was harmless while a release needed its token.
Now it matched the record of another worker's claim, and uncounted that. They release nothing after an abort, as in Go. `TestExampleWorkersReleaseNoAbortedClaim` failed before.

**Limit (by reading).** If the claim's outcome has expired, a release in any language may still uncount another worker's attempt that the previous release has revoked. The alternative is a job that never runs.
