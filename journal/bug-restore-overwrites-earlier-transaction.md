# A restore overwrote the commit of a transaction that began before it

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A transaction took its start timestamp on the empty cluster and committed while the restore ran. Both succeeded, and the
restore overwrote the transaction's add but kept its put.

**Cause.** The only fence was the oracle's refusal of new timestamps. A commit needs none: its timestamp comes from the shards' bounds.

**Fix.** Once the oracle refuses applications, the restore takes a timestamp and replicates it on every shard as `Watermarks.restore_fence`.
A prewrite that starts below it creates no record. The restore then scans the cluster again, which waits for the locks that preceded the
fence, and gives up if it finds a key. The same fence stops the batches of an earlier run.

Raising the safe point would have needed no new field, but its `ErrTxnTooOld` is not retried by `Update`.

**Cost.** One log entry per shard and a second scan of the empty cluster, per run.

**Tests.** `TestRestoreRefusesTransactionsThatBeganEarlier` and `TestRestoreAndEarlierTransactionNeverBothSucceed` in `internal/backup`,
and `internal/shard/testdata/restore_fence`.
