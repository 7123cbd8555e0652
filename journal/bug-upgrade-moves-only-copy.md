# The upgrade moved the damaged store of a single node aside

**Found by** an independent tester (a model) of the operator's tools. A node of the first version, alone in its cluster, had a damaged log when the new binary first started.
It renamed its store and waited for `init`.

**Cause.** Only the file `ONLY_COPY` protects a store. It was written once the cluster map had a replication factor, which an upgraded cluster gets after `recover`.

**Fix.** The upgrade writes `UNKNOWN_PEERS` before it changes `FORMAT`, and that file protects the store too. The first start that opens the store reads the cluster map,
writes `ONLY_COPY` if it has one node, and deletes `UNKNOWN_PEERS`.

**Cost.** A node of a larger cluster whose store is already damaged at the upgrade also refuses to start. Its message says to move the store away.

**Tests.** `TestUpgradeKeepsDamagedOnlyCopyInPlace`, `TestUpgradedStoreIsMovedAsideOnlyIfItHasPeers`.
