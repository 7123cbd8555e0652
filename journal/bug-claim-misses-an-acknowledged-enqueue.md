# `Claim` returned `ErrEmpty` right after an acknowledged enqueue

**Found by** an independent tester (a model), on real processes.

**Symptom.** With no fault and no other worker, a claim on another client missed 11 to 28% of the jobs whose `Update` had returned.

**Cause.** The scan overtook the `Finalize` of the entry's shard. The upgrade scenario had shown it, and was changed to poll.
The queue's tests hid it with a plain read before each claim.

**Fix.** [An empty page waits for the outcomes of its locks](empty-scans.md), which also has the cost.

**Tests.** `TestEmptyScanWaitsForTheFinalizeOfAPut`, `TestEmptyScanFindsAPutWhoseFinalizeIsLost`, `TestEmptyScanFindsAnEntryWhoseHolderHasAborted` and
`TestClaimFindsTheJobThatAnotherClientHasJustEnqueued` failed before. The plain reads are gone from the queue's tests, and the upgrade scenario
again fails if the first attempt of a claim finds no job.
