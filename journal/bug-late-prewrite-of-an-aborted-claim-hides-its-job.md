# A late prewrite of an aborted claim hid its job from the next `Claim`

**Found by** a model that fixed other bugs of the queue: `TestCancelledClaimCausesNoErrEmpty` failed in 2 of about 20 runs on busy CPUs.

**Symptom.** `Claim` returned `ErrEmpty` right after another client's cancelled `Update` had returned.

**Cause.** A log line in the shard showed the aborted claim's lock on the entry, 60 µs old, with a lowest commit timestamp above the scan's snapshot. The prewrite had been
in flight during the abort. A scan takes such a lock for that of a concurrent transaction, and does not ask its primary. The coordinator had only sent the `Finalize`,
which a leader without the lock first confirms with the primary. A commit that fails with a conflict had the same race.

**Fix.** `abortParticipants` sends a copy of the `Finalize` as a call to each secondary on which the transaction holds reservations, and `WaitForReleases` includes the response.

**Test.** `TestWaitForReleasesCoversTheFinalizeAtTheShardOfAReservedEntry`, whose two cases failed before. `TestCancelledClaimCausesNoErrEmpty` with 3,000 claims
failed in 1 of 11 runs before the fix, and in none of 39 after it.

**Wrong guess.** The test first failed beside [the release of a batch's entries](bug-batch-reserves-jobs-it-does-not-take.md), and passed 64 times without it. A run with five times the claims failed there too.

**Cost.** A claim that aborts during its prewrites returns a round trip and a replication later, or up to 500 ms if that shard does not answer.

**Limits.** A commit through the gateway does not know its reservations, and does not wait. A delegated commit [was fixed later](bug-late-prewrite-of-a-delegated-claim-hides-its-job.md).
