# In an outage, the rerun of a claim skipped the job that its own attempt had locked

**Found by** an independent tester (a model) of the job queue, who also proposed the fix.

**Symptom.** With the shard of the lease down, the second attempt of 7 to 21 of 100 claims returned `ErrEmpty`.

**Cause.** A failed commit after a `SkipLocked` scan reports its failure once the `Finalize` is sent. That was skipped for any `ErrUnavailable`,
although only an unavailable primary is a reason.

**Fix.** Only an unreachable primary skips the wait. The rerun's scan then [reports the lock](empty-scans.md).

**Test.** `TestRerunOfAQueueScanFollowsTheFinalizeIfASecondaryIsUnavailable` failed before.

**Cost.** One replicated write before such a failure is reported.
