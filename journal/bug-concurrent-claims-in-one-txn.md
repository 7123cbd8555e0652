# Concurrent claims in one transaction leased a job twice

**Found by** an independent tester (a model) of the clients.

**How it showed.** Four goroutines called `Claim` with one `Txn`. Two got the same job with `Attempt` 1, and the counters went negative.

**Cause.** Only single calls of a `Txn` were serialized, and its scans share one reservation owner.

**Fix.** Each operation holds a lock of its transaction. A `*primakv.Txn` has that lock as a field. Other implementations of `jobqueue.Txn` get theirs from a
table, since a new method in the interface would break them. The commit of such an implementation cannot be made to wait.

**Test.** `TestOperationsAreAtomic`, subtests "concurrent claims".
