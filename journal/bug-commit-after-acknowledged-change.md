# A commit succeeded after an acknowledged change of a key that it had read

- Found by an independent tester (a model) of the gateway, with sequential calls: a lease was revoked, and its holder still committed in
  about 6 of 10 rounds. The history was serializable, but the documented check did not hold.
- Cause: the commit timestamp came only from the written shards, so it could lie below that of the change. The validation then ignored
  the change's lock, which remains until its `Finalize` is applied.
- Fix: a commit with validations requests a timestamp in parallel with its prewrites, and commits above it.
- Cost: one more timestamp for such a commit, which now needs the oracle. `TestRoundTrips` counts no further round trip.
- Rejected: making the validation wait for every lock. A deposed leader would still answer within its lease, without knowing the lock.
- `Prepare` without writes validated nothing, against its documentation. It does now.
- Tests: `TestCommitFailsAfterAcknowledgedChangeOfReadKey`, `TestValidationLiesAboveATimestampRequestedByTheCommit`, `TestPrepareWithoutWritesValidatesTheReads`.
