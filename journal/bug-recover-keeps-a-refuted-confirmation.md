# `recover` proved an old copy in one shard, and reopened another on the same disk

**Found by** an independent tester (a model) who followed earlier leads.

**How it showed.** The audit proved a loss of shard 1. Shard 6, on the same nodes, reopened without 20 writes, and no report named it.

**Cause.** The run did not plan again once the audit had contradicted its plan.

**Fix.** The [new verdict](recover-verdict.md) refuses both shards. If the operator confirms the copy nevertheless, the audit's proof withdraws the confirmations on which
that shard has relied. Each shard that is not lossless without them stays closed and is reported. The run stores those in the map, because the next one finds their replicas trusted.

**Test.** `TestProvenLossRefutesTheConfirmationForAllShards` finds only shard 1 closed without the second plan.

**Cost.** The audit cannot tell which of a shard's confirmed nodes is the copy, so it withdraws all. The successor of an interrupted run
[withdraws them too](bug-takeover-reopens-a-refuted-shard.md), also [at cluster version 4](bug-repeated-recover-forgets-a-confirmation-at-version-4.md).
