# `Update` did not roll back a function that failed after `Prepare`

- Found by two independent testers (models), of transactions and of the clients: the locks stayed for their TTL, and `CommitPrepared`
  committed the transaction after `Update` had returned the function's error, even `ErrUnavailable`.
- Cause: `runAttempt` only called `Discard`, which ignores a transaction that has started to commit.
- Fix: it aborts at the primary, also after a panic, and for up to a second after the end of the context. If the transaction has
  committed, or the primary does not answer, `Update` returns `ErrTxnCommitted` or `ErrOutcomeUnknown`, and neither matches a
  retryable error. That also covers a function that calls `Commit` itself and then fails.
- `TestUpdateDoesNotRerunAttemptThatCanCommit` required the bug: a successful `CommitPrepared` after `ErrUnavailable`. It now requires
  that the first attempt is aborted when the second runs.
- Tests: `TestUpdateRollsBackAfterPrepare`, `TestUpdateReportsCommitThatPrecededTheRollback`, `TestUnansweredRollbackOfUpdateIsAnUnknownOutcome`.
