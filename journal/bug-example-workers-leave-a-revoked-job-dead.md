# The example workers left a job dead that the previous release had revoked

**Found by** an independent tester (a model) of the clients, during a rolling upgrade.

**How it showed.** The response to a claim of a job's only attempt was delayed beyond the lease, and `RequeueStalled` of the previous release made the job `Dead`. A Go worker revived it.
The Python and Node.js workers did not, so the job never ran.

**Cause.** That release writes no [revocation list](queue-revocation-list.md), and the examples undid a claim only if its token was in the lease or in the list.

**Fix.** Without a list, they also undo a claim if the stored record is the claimed one, made `Dead`, as Go does.

**Test.** `TestExampleWorkersReleaseAClaimThatThePreviousReleaseRevoked` failed before, in both languages.
