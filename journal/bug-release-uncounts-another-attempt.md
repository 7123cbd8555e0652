# The release of an uncommitted claim uncounted another worker's attempt

**Found by** a model that read the release code, as an unconfirmed lead. Another reproduced it with a client and a proxy that report an expired outcome, not with a real pause.

**Symptom.** A job with `MaxAttempts` 1 was `Dead` after its attempt, and became `Ready` again. The Python and Node.js workers then ran it a second time.

**Cause.** A claim whose outcome has expired is released, in case it has committed. Its token normally decides that. But the previous release writes no [revocation list](queue-revocation-list.md), so a release also accepted
a `Dead` job whose record equalled that of its claim. If the claim had not committed, another worker's claim writes the same record, and the previous `Retry` or `RequeueStalled` makes it `Dead` in the same way.

**Fix.** That comparison applies only to a claim that is known to have committed, in all three languages.

**Tests.** `TestLateRelease/uncounts_no_other_attempt_for_an_uncommitted_claim_whose_outcome_has_expired` and `TestExampleWorkersUncountNoOtherAttemptAfterAnExpiredOutcome` failed before.

**Cost.** If such a claim has committed, and the previous `RequeueStalled` has revoked it, the attempt counts. The stored state is the same in both cases, so one must be wrong. This one leaves the job in the `Dead` index,
as the previous release does, and cannot happen once the maintenance is upgraded, which the changelog puts first. The other needed only one worker of the previous release.
