# Concurrent claims in one transaction leased a job twice

**Found by** an independent tester (a model) of the clients.

**How it showed.** Four goroutines called `Claim` with one `Txn`. Two got the same job with `Attempt` 1, and the counters went negative.

**Cause.** Only single calls of a `Txn` were serialized, and its scans share one reservation owner.

**Fix.** Each operation holds a lock of its transaction. A `*primakv.Txn` has that lock as a field. A wrapper is traced to it by a `BatchGet` of no keys, whose
context the transaction answers, since a new method in the interface would break implementations. One that is no wrapper gets its lock from a table,
and its commit cannot be made to wait.

**Failed attempt.** The first fix used the table for wrappers too. An independent tester (a model) of the fixes leased a job twice through two wrappers of one
transaction, and showed that a wrapper also skipped the search for the first version's partitions.

**Test.** `TestOperationsAreAtomic`, subtests "concurrent claims".
