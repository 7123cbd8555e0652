# A late release removed the retry delay of another job with the same ID

**Found by** an independent tester (a model) of the job queue. A regression of 11c19a1f.

**Symptom.** A worker paused before `WaitAndClaim` returned, and its claim was revoked. The previous release deleted the job, and the same ID and payload were enqueued again.
The new job was retried with a delay of 1 h. When the worker resumed, it ran that job at once.

**Cause.** That deletion leaves the revocation list, so the release took the new job for its own. With equal claim counts, 11c19a1f assumed that only the revocation could have set `ReadyAt`, and restored the old one.

**Fix.** That part of 11c19a1f is undone: a release never changes the `ReadyAt` of a `Ready` job.
Restoring only a due job was rejected without a trial, because the new job would still pass older ones.

**Test.** `TestLateRelease/keeps_the_retry_delay_of_a_new_job_beside_a_stale_revocation_list` failed before.

**Cost.** An undone claim again [loses its position after a requeue](bug-undone-claim-loses-its-position.md), so `TestLateRelease/returns_a_requeued_job_to_its_position` is replaced by its earlier expected failure.

**Open.** The same release uncounts a real attempt of the new job, as it did before 11c19a1f: `TestReleaseUncountsNoAttemptOfANewJobBesideAStaleRevocationList`.
No field of the record tells the two jobs apart. By reasoning, a list that outlives its record in a recovery with data loss has the same effect.
