# One damaged table of a replica's state discarded the whole store at the upgrade

**Found by** an independent tester (a model) of the operator's tools. On two of three nodes of the first version, one bit flipped in the table with a replica's ID, term and vote,
each of another shard. At the first start of the new binary both nodes moved their stores aside, and no group served.

**Cause.** A directory of format 1 has no second copy of that table, and a space without an intact copy made the whole engine corrupt.

**Fix.** The engine opens, and marks that space with `ErrMetadataLost`. The node drops it, which is a lost disk to that one group. The same holds if both copies are damaged.
A node whose map has a group without a peer still refuses to start, and drops nothing.

**Cost.** The other tables of that replica are deleted, where they were kept in `damaged-TIME/`. Without an intact copy of the node's identity, the whole store is still rebuilt.

**Tests.** `TestDamageToOnlyCopyOfMetadataAffectsOnlyItsSpace`, `TestReplicaWithoutIntactStateIsRebuiltAlone`, `TestOnlyCopyWithoutIntactStateIsKept`.
