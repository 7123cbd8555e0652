# A full batch kept the reservations of jobs that it did not take

**Found by** an independent tester (a model) of the clients and the job queue.

**Symptom.** Of 100 due jobs of 256 KiB, `ClaimBatch` with a limit of 100 took 17. Until its commit, another client's `Claim` returned `ErrEmpty`.
`DeleteOldestBatch` did the same to `DeleteOldest`. The example workers claim one job at a time.

**Cause.** `takeHead` consumed `limit` entries of its `SkipLocked` scan before `readBatch` cut the batch. The transaction kept and confirmed all their reservations.

**Fix.** The scan ends once the sizes in its entries fill the batch, and so releases the others before they are confirmed. Where only the records
tell the sizes, `Txn.ReleaseEntries` releases the entries behind the batch. It also removes them from the read set, or their next owner would abort the batch.
That is safe because a `SkipLocked` scan may omit any entry.

**Test.** `TestBatchReservesOnlyItsJobs`. Both cases failed before. It cannot fail in a run in which the reservations expire first.

**Cost.** One more round trip for a batch that its records end. A record that the batch has read but not taken stays in the read set, since the caller may have read it
too. If another operation takes that job and commits first, the batch is rerun.

**Limits.** Entries without sizes (`Finished`, `Dead`, small jobs, and those of earlier versions) stay reserved while the batch reads its records, and
until the commit in a `Txn` that hides the Go client.
