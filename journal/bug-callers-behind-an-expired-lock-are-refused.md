# Callers behind an expired lock were refused as overloaded

**Found by** an independent tester (a model) of the transaction core.

**How it showed.** 200 calls of `Update` with a timeout of 13 s waited 10 s for an abandoned lock. When it expired, over 190 failed with `ErrOverloaded`, although all fit into half a second.

**Cause.** A rerun leaves the wait queue while it could still finish. It took its previous attempt, including the wait for the lock, as the estimate, bounded by a quarter of the whole timeout. Less than that was left.

**Fix.** The bound is a quarter of the remaining time, so a rerun may always queue for half of that.

**Rejected.** Subtracting waits from the duration. The client cannot tell a wait for a lock from a slow read, and the hold timeout must cover both.

**Cost.** A slow attempt that begins its wait late in its call can get a grant that it has no time to use. Under overload that was [every grant](bug-overloaded-key-grants-too-late.md).

**Test.** `TestRerunAfterALongLockWaitMayQueueForHalfOfItsRemainingTime`.
