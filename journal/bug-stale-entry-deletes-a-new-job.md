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

**Limit.** Until `Repair` has run, `DeleteIf` still trusts a stale entry through a `Txn` of another implementation, which may be unable to read.
