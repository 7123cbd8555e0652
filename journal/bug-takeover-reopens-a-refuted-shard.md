# After an interrupted `recover`, a refuted confirmation reopened a shard

**Found by** an independent tester (a model) of [the takeover](recover-takeover.md).

**How it showed.** The operator confirmed a node on an old copy, and interrupted the command before its audit. The takeover proved a loss of shard 1, but reopened shard 6 of the same nodes without 20 writes. No report named it.
A repeated command did the same.

**Cause.** Only the first run knew which shards were lossless [by a confirmation](bug-recover-keeps-a-refuted-confirmation.md). Their replicas had become trusted in its generation.

**Fix.** The map that starts a generation lists those shards, and later runs inherit the list. If their audit proves a loss that no plan expected, all listed shards stay closed and are reported.
Storing an audit's result clears the list, so a later run does not close what an uninterrupted one has reopened.

**Cost.** One stored field of cluster version 5. The list does not name the nodes, so a successor may close more shards than the first run would have.
At version 4 there is no takeover, and a repeated command [suspects all shards](bug-repeated-recover-forgets-a-confirmation-at-version-4.md).

**Test.** Both cases of `TestProvenLossRefutesTheConfirmationOfAnInterruptedRun` failed before.
