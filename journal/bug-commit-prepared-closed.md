# `CommitPrepared` committed, but returned a plain `ErrClosed`

- Found by two independent testers (models), of transactions and of recorded histories, with a `Close` during the call.
- Cause: `Drain` did not wait for recovery requests, and the client passed on the error of its stopped loop.
- Fix: `Drain` waits for them, within the 2 s of `Close`. A started call that remains unanswered returns `ErrOutcomeUnknown` with the ID.
  The same review found that a repeated `Txn.Commit` after `Close` could return that error without the ID.
- Tests: `TestDrainWaitsForCommitPreparedAndRefusesLaterOnes`, `TestCloseLeavesUnansweredCommitsUnknown`.
