# A late release made a resubmitted job run twice

**Found by** an independent tester (a model) of the suspected bugs.

**How it showed.** While a worker was paused, its job died, was deleted, and was enqueued again with the same ID and payload. The new job used its one attempt. The worker's release then made it `Ready` again.

**Cause.** The release identified its job by tenant, payload and limits, which a resubmission repeats.

**Fix.** The release needs its token in the [revocation list](queue-revocation-list.md), which is deleted with the job. That file has the cost, and why the obvious incarnation number does not work.

**Tests.** `TestLateRelease`: both cases of "ignores an identical new job" failed before.
