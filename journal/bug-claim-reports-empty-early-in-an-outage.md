# `Claim` returned `ErrEmpty` during the first 2.5 s of an outage

**Found by** an independent tester (a model) of the job queue.

**Symptom.** A claim's primary died during its commit. The next 33 to 38 claims found no job, although that claim never committed.

**Cause.** The leader took a lock as that of a live claim until its primary had been silent for 2 s. Missing evidence counted as proof.

**Fix.** [An empty page needs an answer of the primary](empty-scans.md), or reports the lock. A shorter timeout would only have shortened the wrong answers.

**Tests.** `TestEmptyScanReportsALockWhosePrimaryDoesNotAnswer` failed before. `TestClaimFailsIfTheReadyEntryIsLockedFromAnUnavailableShard`
polled until the error appeared, and now requires it of the first claim.
