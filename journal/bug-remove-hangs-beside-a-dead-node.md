# `node remove` never finished in a cluster of six with another dead node

- Found by an independent tester (a model) of the operator's tools. The command timed out with "still holds replicas (shards: 0, metadata: true)".
- Cause: the dead node counted as active, so the metadata group was to keep 5 replicas, and no live node could take the fifth.
- Fix: a group of more than 3 that has a draining member and no target shrinks, first by the members that are down. It grows again when a node returns or joins.
- Test: `TestMetadataNodeIsRemovedBesideADeadNode`.
