# Timed-out calls stayed in a key's retry queue

**Found by** an independent tester (a model) of transactions.

**How it showed.** 1,000 goroutines incremented one key with a deadline of 1 s. Nothing committed after the first second, and the key stayed unwritable for up to 111 s after the last call.

**Cause.** Nothing withdrew the `AcquireTurn` of a cancelled call, and the oldest request gets the turn first. A `Validate` behind a lock was never cancelled either, nor a delegated commit whose client had aborted it.

**Fix.** `ReleaseTurn` also withdraws a waiter, and a turn that is granted anyway is released without a timestamp. The oldest live waiter is the closest to its deadline, so a call also leaves the queue two turn timeouts before it, or after half of its time if that is later. A commit cancels its validations, and a delegate asks the primary once a second whether a slow commit is aborted. The same load now commits 52 to 62 times a second, and the key is writable 0.04 s after it.

**Cost.** A call that would have got its turn in its last 200 ms fails with `ErrOverloaded`.

**Related observations,** on three nodes of a machine with a load average of about 100:

| load | before | after | reading |
| --- | --- | --- | --- |
| 250 calls a second that delete a queue's head and rewrite its counter, for 20 s with a timeout of 10 s, beside `bench claim --rate 10000` | 353 of 5,000 committed | 935 | The calls still time out, because the queue commits only about 30 times a second there. |
| 200 blind writers of one key | 177 to 188 commits a second | 183 to 229 | No hang, and the reported 19 a second did not repeat. Both versions fall from 1,200 once a queue exists, since turns serialize the writers. |

**Tests.** `TestContendedKeyKeepsCommittingWhileCallsTimeOut`, `TestRetryLeavesItsQueueBeforeTheDeadline`, `TestTurnGrantedAfterCancelIsReleased`, `TestCancelBeforeCommitAborts`, `TestDelegateEndsABlockedCommitThatItsClientHasAborted`, and the script `turn_priority`.
