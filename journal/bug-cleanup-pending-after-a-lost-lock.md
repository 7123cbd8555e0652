# `ErrCleanupPending` for a lock that a recovery had lost

- Found by an independent tester (a model) of the core, with processes.
- Symptom: after a lossy `recover`, `Abort` and `CommitPrepared` of a partly applied transaction kept returning `ErrCleanupPending` with "internal error", although every shard answered and no lock remained.
- Cause: a secondary answered the `Finalize` of its lost locks with an invariant violation, and the coordinator reports any error of a secondary as pending cleanup.
- Fix: below the recovery fence, that `Finalize` succeeds without a change, as it does below the horizon. The shard still logs a warning. A `Finalize` that contradicts a committed record remains an error.
- Cost: as with `GetStatus`, the caller gets the primary's outcome and no indication of the loss.
- With processes, `Abort` had that error for 97 of 97 partly applied commits before, and for 0 of 23 after.
- Tests: `TestPartlyAppliedTxnHasNoPendingCleanup`, and the script `recovery_fence`, which had expected the error.
