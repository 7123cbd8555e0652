# `primakv txn` exited with 1 for a condition after an `add`

**Found by** an independent tester (a model) of the clients, as a lead.

**How it showed.** `add` and then `put-if` on one key gave exit code 1, although the input is invalid and nothing was changed.

**Cause.** The client's `ErrInvalidArgument` had no exit code.

**Fix.** An operation that the client refuses with it gives exit code 2.

**Test.** The last case of `testRefusedTxn` in `test/e2e/data_test.go`.
