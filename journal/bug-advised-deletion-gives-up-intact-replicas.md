# The advised deletion of `RECOVERY_SOURCE` gave up intact replicas

**Found by** an independent tester (a model) of [the previous fix](bug-recovery-source-is-moved-aside.md).

**How it showed.** After a recovery with one survivor, both tables with the state of one replica were damaged. The node refused to start, and advised deleting the file "to give up its damaged replicas". It then moved its whole store aside, with the only copies of four intact groups. Nothing was deleted.

**Cause.** `loadCheckpoints` discards a single replica only if the map lists peers for all groups, because it does not know the group of a space without state. Otherwise the error concerns the whole store.

**Changed.** Only the advice: the error and the manual say that the deletion gives up all replicas of the node. The advice after an I/O error had the same mistake: it suggested an empty directory whenever the cluster had other nodes, and now requires that every shard serves without the node.

**Open.** The intact replicas still cannot open, and the tester's script still fails. A fix would drop the damaged space although no peer can rebuild it, which destroys the readable keys of an only copy, or would have to keep a space without a replica. Neither was attempted, for lack of time to test it.

**Tests.** `TestOnlyCopyAfterARecoveryStaysInPlace` and `TestAdviceAfterADiskFailureKeepsAnOnlyCopy` check the advice. `TestIntactOnlyCopyOpensBesideAReplicaWithoutIntactState` is an expected failure.
