# A recovery right after an upgrade from format 1 left a cluster that could never grow

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A cluster of the first release lost all nodes but one before the new release had elected a metadata leader. After `recover`, every replacement exited with "replication factor of 1".

**Cause.** A map of format 1 has no replication factor. The first metadata leader derives it from the nodes that are not removed, and the recovery had removed the others.

**Fix.** The plan sets the factor before it removes the lost nodes.

**Test.** `TestLostNodesCountForTheReplicationFactor` failed before the fix.

**Cost.** None.
