# A failed queue operation committed in part

**Found by** an independent tester (a model) of the clients, and another of recorded histories.

**How it showed.** `Enqueue` or `RetryIf` returned `ErrUnavailable`, the function ignored the error, and `Update` committed the job record without its index entry.
The job never ran.

**Cause.** `checkWrites` skipped its rollback for `ErrUnavailable` and `ErrOverloaded`, on the assumption that the client had ended the attempt. It had not.

**Fix.** `checkWrites` always rolls back. `Update` still reruns, because a failed read now ends the attempt first, and a rollback keeps that cause.
The same partial commit happened when another goroutine committed during an operation, so `Commit` and `Prepare` now wait for it.

**Rejected.** Buffering an operation's writes until its last read: a concurrent commit could still land between two of them, and `Plain` counters need to read their own writes.

**Test.** `TestOperationsAreAtomic`, subtests "unavailable read" and "concurrent commit".
