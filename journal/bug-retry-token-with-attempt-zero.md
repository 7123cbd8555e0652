# A retry token with attempt 0 stopped the gateway's node

**Found by** an independent tester (a model) of the gateway.

**Symptom.** `Begin` with a token that had a span and attempt 0 panicked with `negative shift amount` once the span was not granted.

**Cause.** The backoff shifts by `Attempt - 1`, and the decoder accepted combinations of fields that the gateway never issues.
It also accepted the state of a `nextTxn` as a retry token, which let `Begin` skip its permit.

**Fix.** `isValidAttemptState` accepts only the two kinds that exist: a `nextTxn`, without attempts or spans, and a rerun, with
at least one attempt, and a priority if it has spans. `Begin` accepts only the second. The shift is not clamped: no other path creates such a state.

**Test.** `TestBeginRefusesRetryTokensThatNoCommitReturns`, which panicked before.

**Cost.** None.
