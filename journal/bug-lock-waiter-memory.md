# Requests that waited for one lock exceeded the memory limit

**Found by** an independent tester (a model) of the fixes to the transport and the memory limit.

**How it showed.** 8,000 `BatchGet`s of 50 KB each, behind one prepared key, took nodes of 256MiB to 592 and 636 MiB. Without the lock the peak was 141 MiB.

**Cause.** A leader bounded its waiters only by their number, 16,384 per shard, and each retained its request.

**Failed attempts**, measured on a machine so overloaded that every run had 9 to 30 elections:

1. A budget of 1/32 of the limit, above which the leader kept only a waiter's ID and answered `BLOCKED` at its wake or deadline. The peak was 450 MiB.
   Every waiter is still sent again each 500 ms.
2. The same, with these repeats paced at 1/8 of the limit per second. The peaks were 473 and 389 MiB, against 631 without it. For 400 reads of 4 MB the peak fell
   from 1,409 to 151 MiB, but 134 of them missed a deadline of 40 s, against none. Of 12,000 writes of 14 KB, 8,757 failed, against 5,306, at 155 instead of 377 MiB.

Neither was kept. By reading, a fix also needs backpressure on the receiving side: nothing bounds the frames of up to 128 KiB that wait
for an event loop, and after a change of leader all waiters are sent at once.

**Open.** Expected failure: `TestLockWaitersStayWithinTheMemoryLimit`.
