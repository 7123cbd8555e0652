# Requests that waited for one lock exceeded the memory limit

**Found by** an independent tester (a model) of the fixes to the transport and the memory limit.

**How it showed.** 8,000 `BatchGet`s of 50 KB each, behind one prepared key, took nodes of 256MiB to 592 and 636 MiB. Without the lock the peak was 141 MiB.

**Cause.** A leader bounded its waiters only by their number, 16,384 per shard, and each retained its request.

**Failed attempts**, measured on a machine so overloaded that every run had 9 to 30 elections:

1. A budget of 1/32 of the limit, above which the leader kept only a waiter's ID and answered `BLOCKED` at its wake or deadline. The peak was 450 MiB.
   Every waiter is still sent again each 500 ms.
2. The same, with these repeats paced at 1/8 of the limit per second. The peaks were 473 and 389 MiB, against 631 without it. For 400 reads of 4 MB the peak fell
   from 1,409 to 151 MiB, but 134 of them missed a deadline of 40 s, against none. Of 12,000 writes of 14 KB, 8,757 failed, against 5,306, at 155 instead of 377 MiB.

Neither was kept.

**Fix.** Waiters are charged to budgets of the node, which each sweep recounts. Above its budget a waiter keeps only its ID and gets `QUEUED`, and is repeated when its lock ends, or after 1 s per 8 KiB.
That alone left 371 MiB. Heap profiles showed the rest in delegates (64 MiB, and the copies for their own node) and in frames that waited for a loop. So the delegate and the queues
now have shares of the limit, a client sends directly what a delegate refuses, and a client's connection is not read while too many frames wait for the loops.

| the tester's load | before | after | failed calls |
| --- | --- | --- | --- |
| 8,000 reads of 50 KB | 592 and 636 MiB | 142 MiB | 0 |
| 400 reads of 4 MB | 823 MiB | 143 MiB | 0 |
| 12,000 writes of 14 KB | 395 MiB | 151 MiB | 1,890, against 5,306 in an earlier run |

**Cost.** A dropped request is sent again. A waiter is copied once after 10 ms. At 256 MiB a node refuses small waiters beyond 8 MiB, and delegated commits beyond 16 MiB instead of 64.
A stalled loop can delay all client frames of 8 KiB or more to its node. Throughput was not measured.

**Tests**, with their failures while the mechanism was disabled: `TestLockWaitersStayWithinTheMemoryLimit` (`"2048000" is not less than or equal to "262144"`),
`TestLockWaiterDoesNotRetainItsFrame` (`Expected nil`), `TestSmallLockWaitersAreRefusedAboveTheMemoryLimit` (no `OVERLOADED`), `TestQueuesOfANodeShareOneBudget` (`"6293052" is not less than "4194304"`),
`TestClientIsNotReadWhileItsFramesWaitForTheHandler` (`Should be empty`), `TestRequestThatADelegateHasNoMemoryForIsSentDirectly` (no `abort@1`).
