# A running node discarded its whole store when one replica lost its state

**Found by** an independent tester (a model) of the fixes to damaged tables. With both copies of one replica's state damaged on two running nodes, each for a different shard, both moved their
stores aside, and no group served. The same damage to stopped nodes cost only the two replicas.

**Cause.** Only the opening of the engine confined that damage to its space. In an open engine, the rewrite of one copy reported the corruption of the other as `ErrCorrupt`.

**Fix.** That rewrite fails with an error that is not `ErrCorrupt`, before it deletes a table. The node stops and keeps its store, as after a crash, and its next start discards only that replica.

**Cost.** The node still stops and must be started again. Marking the space as damaged would let a snapshot repair it in the running node, but was not built: a node without peers would
keep acknowledging writes to a store that it cannot open again.

**Test.** `TestLossOfMetadataInOpenEngineAffectsOnlyItsSpace`.
