# A late prewrite of a delegated claim hid its job

**Found by** a reader (a model) of [the fix for direct commits](bug-late-prewrite-of-an-aborted-claim-hides-its-job.md). It was reproduced on simulated nodes only.

**Symptom.** A lightly loaded client's claim reported its abort. The delegate's prewrite then locked the entry, and the next `SkipLocked` scan was empty.

**Cause.** Only `abortParticipants` waited for the `Finalize` at the shard of a reserved entry. A delegated commit ends in `completeDelegation`, or in `abortShared` if the delegate has not answered. The delegate does not know the reservations.

**Fix.** The client sends the same copy of the `Finalize` on both paths. After the delegate's report it has no proof, so the shard asks the primary first, and a wrong report could change nothing. No message has changed.

**Tests.** `TestLatePrewriteOfADelegatedCommitHidesNoEntry` and both cases of `TestWaitForReleasesCoversTheFinalizeOfADelegatedCommit` failed before.

**Cost.** An aborted delegated claim returns a round trip, a query of the primary and a replication later, or up to 500 ms if a shard does not answer. That was not measured.
