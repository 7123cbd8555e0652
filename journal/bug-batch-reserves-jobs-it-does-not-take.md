# A full batch kept the reservations of jobs that it did not take

**Found by** an independent tester (a model) of the clients and the job queue.

**Symptom.** Of 100 due jobs of 256 KiB, `ClaimBatch` with a limit of 100 took 17. Until its commit, another client's `Claim` returned `ErrEmpty`.
`DeleteOldestBatch` did the same to `DeleteOldest`. The example workers claim one job at a time.

**Cause.** `takeHead` consumed `limit` entries of its `SkipLocked` scan before `readBatch` cut the batch. The transaction kept and confirmed all their reservations.

**Fix.** The scan ends once the sizes in its entries fill the batch, and so releases the others before they are confirmed. Where only the records
tell the sizes, `Txn.ReleaseEntries` releases the entries behind the batch. It also removes them from the read set, or their next owner would abort the batch.
That is safe because a `SkipLocked` scan may omit any entry.

**Test.** `TestBatchReservesOnlyItsJobs`. Both cases failed before. It cannot fail in a run in which the reservations expire first.

**A regression of that fix.** Another independent tester (a model) of the job queue found that the batch then conflicted with the claim of a job that it had released: the record that it had read stayed in the read set.
`Txn.ForgetReads` now removes it, unless the transaction has used that key in any other way. `TestFullBatchDependsOnlyOnTheRecordsOfItsJobsAndOfItsCaller` failed before, and the tester's script passes.

**Another `Txn`.** One that hides the Go client, but passes it the context of `BatchGet`, releases its entries too. `TestBatchReservesOnlyItsJobs/deletion_in_another_Txn` failed before.

**Cost.** One more round trip for a batch that its records end. In a wrapper, which may cache reads for its caller, a record that the batch has read but not taken stays in the read set.
If another operation takes that job and commits first, the batch is rerun.

**Limits.** Entries without sizes (`Finished`, `Dead`, small jobs, and those of earlier versions) stay reserved while the batch reads its records, and
until the commit in a `Txn` that passes no context to the Go client (`TestBatchOfARemoteTxnReservesOnlyItsJobs`). The released interface `Txn` has no method that ends a single reservation, and only the records tell the sizes.
Five payloads can fill a batch, so a scan that never reserves too much takes at most five entries. A batch of 1,000 would need at least 200 scans in sequence, against the documented round trips. That was not built.
