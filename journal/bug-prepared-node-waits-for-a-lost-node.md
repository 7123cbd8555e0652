# A prepared node waited for the lost first node of its `init`

**Found by** the fix of [concurrent `init`](bug-concurrent-init.md), as its cost.

**Symptom.** `init` prepared three nodes, and the first was lost before the activation. Another node still refused a new `init` 10 minutes later, and accepted it once its directory was empty.

**Cause.** Only the first node knows whether it has activated the cluster.

**Fix.** It suffices to know that the cluster has never served. A node gives up its preparation if the first node does not answer, and every other member of the prepared metadata group answers that it does not belong to that cluster.
The first node alone is no majority. The node must have held the preparation for 10 s in this process, so that concurrent commands are still decided by the first node; `init` retries meanwhile.
`init` still waits for every node in a `--join` list, so the operator must first remove the lost one there.

**Limits.** If a second member is silent too, the two may have served, and the preparation stays. A member whose disk was wiped answers like one that was never activated, as it does to any `init`.
A first node that was activated and returns later belongs to the abandoned cluster, and needs an empty directory.

**Tests.** `TestInitIsRepeatableWithoutItsFirstNode` failed with `may have activated`. `TestPreparationStaysIfItsClusterMayHaveServed` guards the limit.
