# `Txn.Watch` on a transaction that had ended without a snapshot missed a deletion

**Found by** an independent tester (a model) of the clients, from a lead.

**Symptom.** After a `View` or `Update` without reads, `Watch.Wait` blocked although a key in its range was deleted.

**Cause.** The condition had the timestamp 0, which denotes a wait for an entry.

**Fix.** It has the lowest timestamp, as after a failed round trip: without a snapshot, every commit is unseen. `Wait` may then return at once, as it is allowed to.

**Test.** `TestWatchOfAnEndedTxnWithoutASnapshotReportsADeletion` timed out before.
