# `Close` left a delegated commit running

- Found by an independent tester (a model) of transactions: `Close` took 2 s, and the transaction committed 3 s later, once the lock
  that it waited for was released.
- Cause: `Drain` treated a delegated commit like one that had sent `Commit`.
- Fix: it sends `Abort` to the primary and reports the answer: `ErrClosed`, or success if the delegate was faster. A one-phase commit
  now does the same, where it returned `ErrOutcomeUnknown` without waiting for that answer.
- Test: `TestDrainAbortsDelegatedCommitAndReportsThePrimarysAnswer`.
