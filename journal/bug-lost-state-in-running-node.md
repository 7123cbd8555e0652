# A running node discarded its whole store when one replica lost its state

**Found by** an independent tester (a model) of the fixes to damaged tables. With both copies of one replica's state damaged on two running nodes, each for a different shard, both moved their
stores aside, and no group served. The same damage to stopped nodes cost only the two replicas.

**Cause.** Only the opening of the engine confined that damage to its space. In an open engine, the rewrite of one copy reported the corruption of the other as `ErrCorrupt`.

**Test.** `TestLossOfMetadataInOpenEngineAffectsOnlyItsSpace`.
