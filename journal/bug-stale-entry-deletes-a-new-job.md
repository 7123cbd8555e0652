# The maintenance deleted jobs that were enqueued after a recovery

**Found by** an independent tester (a model) of earlier reports.

**How it showed.** A recovery lost 19 records but kept most of their `Finished` entries. The application enqueued those IDs again, and `DeleteOldest` deleted 13 of the new jobs unrun.

**Cause.** A `Finished` or `Dead` entry was trusted without its record. `DeleteIf` did the same, and `Complete` trusted a lease likewise, so it could finish a new job that had not run.

**Fix.** `DeleteOldest` checks the record. `Complete` and `Retry` return `ErrLeaseLost` unless the record is `Running`.
`DeleteIf` promises no read, so it checks only an entry that may precede a recovery: one that is older than its `Queue`'s first use of a generation above 0, or of a restored cluster,
whose backup may have been taken before `Repair`.

**Tests.** `TestQueueAfterALoss`, `TestQueueAssumesNothingAcrossARecovery` and `TestDeleteIfOfAStaleEntryKeepsTheNewJobInARestoredCluster` failed before.

**Cost.** `DeleteOldest` takes one more round trip and reads the payloads, so its batch ends after 4 MiB of them.
At its first older entry, `DeleteIf` asks the metadata group whether the cluster was restored.

**Another `Txn`.** Nothing tells whether the cluster behind a `Txn` that hides the Go client was restored, so `DeleteIf` always reads the record there.
`TestDeleteIfOfAStaleEntryKeepsTheNewJobInAnotherTxn` failed before. That costs a round trip per job, also in `bench jobqueue --gateway`. A `Txn` that cannot read its own writes cannot end and delete one job in one transaction.
