# Half-applied transactions went unlisted after 10 s

**Found by** an independent check (a model) of recoveries on real processes: 10 of 20 were listed. A black-box test had hidden it by pinning a snapshot.

**Cause.** If the primary's shard loses a whole transaction, only the secondary records identify it. They were dropped at the horizon, which follows the most advanced replica of each shard.

**Fix.** They are dropped at a **secondary horizon**, which follows the least advanced replica that the map assigns, and never trails the outcome horizon.
The retained records also restore a lost commit whose lock has survived. The pin is gone from `TestRecoverReportsPartialTransactions`.

Holding the horizon itself was rejected. It would delay the proof of a stale disk, the implicit abort of a transaction without a record, and the expiry of outcomes.

**What cannot be fixed.** The list stays incomplete, and says so, if the source is an old copy or a replaced replica, if no replica survives, or if the source has lagged for longer than `--outcome-retention`.
A copy can be of any age, so a complete list would need the records of all transactions forever. A commit that only a damaged, closed shard knows is likewise not available to the run that accepts the loss.
The range covers those transactions, and their outcome is `ErrTxnTooOld`. The report names no keys, because records have none, and the keys on the lossy shard were only in its lost entries.

**Test.** `TestPartialTxnIsListedAfterALongLag` failed before the fix. `TestLostCommitWhoseRecordsAreCollectedIsNotReportedAsAborted` now runs at cluster version 4, where the records are still dropped.

**Cost.** One stored field of cluster version 5. While a node with replicas is down or lags, every participant keeps a record on disk for as long as only the primary's shard did. That space was not measured.
The records leave memory at the horizon, once a checkpoint has them.
