# Two added nodes made the outage of one zone stop all transactions

**Found by** an independent tester (a model) who followed the manual as a user.

**Symptom.** A cluster in zones a, b and c got two more nodes in a. The metadata group grew to a, a, a, b and c, and had no quorum without a.

**Cause.** It got 5 replicas from 5 nodes on, whatever their zones.

**Fix.** It keeps 3 unless 5 fit with at most 2 in each zone, and likewise on each host. A group that has such a majority shrinks, and drops
members of the crowded zone first. Four replicas would not help: a, a, b and c also needs zone a.

**Cost.** In such a cluster, the metadata group tolerates one failed node, as its shards do.

**Tests.** `TestMetadataGroupGrowsOnlyIfNoZoneGetsAMajority`, `TestNewClusterHasNoMetadataMajorityInOneZoneOrHost`, `TestMetadataMajorityInOneZoneShrinksWithoutACopy`.

**Two gaps of that fix,** found by an independent tester (a model):

- It counted dead nodes, so in zones a, a, a, b, b and c the replacement of a node of b went to a. The rule now also applies to the nodes that remain
  (`TestReplacementOfADeadNodeGivesNoZoneAMetadataMajority`). While the only other node of a zone is full, a replacement can still go to the crowded one (`TestReplacementBesideAFullNodeGivesNoZoneAMetadataMajority`, an expected failure).
- The previous release's `status` never called the smaller group ready, which stalled a rolling upgrade. The rule now starts at cluster version 5 (`TestMetadataGroupKeepsItsSizeBeforeVersion5`).

**A third gap,** found by the next independent tester (a model): the rule needed 5 remaining nodes, so after a second death the group grew again, to a, a, b and c.
It now applies whenever nodes share a zone or host (`TestMetadataGroupOnFourRemainingNodesNeedsNoZone`).
