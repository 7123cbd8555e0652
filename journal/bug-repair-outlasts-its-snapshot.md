# `Repair` and `Migrate` failed on a queue that takes over an hour to read

**Found by** a model, from the code. Each run failed with `ErrTxnTooOld`, so such a queue was never repaired, and a first-version one never got its counts.

**Cause.** Both read the queue in one `View`, and a transaction keeps its snapshot for an hour. The audit needs one snapshot, because it compares records, entries and counters.

**Fix.** These views renew the replicated pin that backups use, which has no age limit. The first renewal follows after a second, so a short view sends nothing.
The pin has no grace period, and so ends 10 s after its client, as a transaction's does.

**Test.** `TestMigrateAndRepairOutlastTheSnapshotOfATransaction` lowers the hour to 5 s. Both of its cases failed before.

**Cost.** The nodes keep old versions for as long as such a view runs. Each takes one of the 256 replicated pins, which backups share. Beyond those, a view keeps the limit of an hour, and a new backup waits.
