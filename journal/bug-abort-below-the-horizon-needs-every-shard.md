# A repeated abort of a timed-out commit needed every shard

**Found by** an independent tester (a model) of the clients. It was a regression of [the earlier expiry of such aborts](bug-aborts-use-the-disk-reserve.md).

**Symptom.** 25 s after a commit had timed out and aborted completely, `Abort` and `Resolve` returned `ErrCleanupPending` for an unavailable shard that it had never used.

**Cause.** The record had expired at the horizon, and with it the list of participants, so [every shard was finalized](bug-abort-needs-every-shard.md).

**Fix.** The primary's answer says that the transaction is below the horizon, where no shard holds or accepts its locks. For an ID that the cluster has issued, the coordinator then only asks
the reachable shards for a record with another primary, as `GetStatus` does. An ID that a caller has built still needs all shards.

**Not chosen.** The primary could have listed itself as the only participant, without a new field. That would confirm a wrong primary, and report a committed transaction as aborted.

**Cost.** One field of a response, `TxnStatus.is_below_horizon`, which is not stored. A coordinator that ignores it, or gets none, finalizes every shard. The call waits until it has detected an outage.

**Tests.** `TestAbortBelowTheHorizonNeedsNoUnrelatedShard` and `TestAbortedStatusReportsWhetherItIsBelowTheHorizon` failed before.
