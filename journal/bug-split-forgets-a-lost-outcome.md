# After a split, a lost outcome was reported as an abort

**Found by** reading the merge of splits with the fixes of cluster version 5. No release had it.

**Symptom.** A recovery has lost the outcome of a transaction, which may have committed. A split then moves the transaction's primary key. `Abort` answered "aborted" instead of `TXN_TOO_OLD`.

**Cause.** A primary record stays on the shard that held its key at the start timestamp. Three checks that were written without splits asked for the key's current shard.
The other two made an empty scan wait for a record of its own shard, and concerned `InspectLock` beside a rollback marker.

**Fix.** All three use `HoldsPrimary`. `TestLostOutcomeStaysUnknownAfterItsPrimaryKeyHasMoved` and `TestEmptyScanDoesNotWaitForALocalRecordWhosePrimaryKeyHasMoved` failed before.
