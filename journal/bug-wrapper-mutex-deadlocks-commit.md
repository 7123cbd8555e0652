# A wrapper's mutex deadlocked a commit with a queue operation

**Found by** an independent tester (a model) of the fixes, as a lead. It was a regression of [the lock of operations](bug-concurrent-claims-in-one-txn.md).

**How it showed.** A `jobqueue.Txn` wrapper held its mutex in `Commit`, while an `Enqueue` on another goroutine needed it: "Commit and Enqueue wait for each other" after 30 s.

**Cause.** `Commit` waited without a limit for the operation in progress.

**Fix.** If an operation on a wrapper neither ends nor reads for a second while a commit waits, the commit aborts the transaction with `ErrTxnAborted`. It cannot commit instead, since the operation may have written in part.

**Cost.** Such a race takes a second and a rerun.

**Test.** `TestCommitUnderTheMutexOfAWrapperDoesNotDeadlock`.
