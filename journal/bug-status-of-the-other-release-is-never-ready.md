# With two unequal zones, `status` of the other release was never ready

**Found by** an independent tester (a model) of the operator's tools, as a regression of [the rule for two zones](bug-balancing-empties-a-zone.md).

**Symptom.** With zones a, a, a, a and b, the old `status` said of upgraded nodes that "replicas have yet to be moved", and so did the new one of old nodes. An upgrade moved replicas, and a rollback moved them back.

**Cause.** `status` runs the placement of its own release, and the releases disagreed on the final layout.

**Fix.** Before version 5, two zones or hosts prevent a balancing move but cause none. The new rule then starts a move only if the old one would, and leaves alone what the old one has balanced.

**Rejected.** Gating the whole rule would let balancing move shards into one zone again until the finalization, which can lose data.

**Cost.** A shard that c4ec086 has placed in one of two zones stays there until the finalization. If the nodes change between the upgrade and the finalization, the old `status` can still wait for a move that the new nodes refuse. The new one is right.

**Tests.** `TestTwoZonesAreSeparatedOnlyFromVersion5` failed without the fix. `TestBalancingEmptiesNoZoneBeforeVersion5` covers the rejected design.

## Beside a full node

**Found by** an independent tester (a model) of the recent fixes. c4ec086 balances no group that has a member below its disk reserve. While it led the metadata group, the new `status` waited for such moves and was never ready.
Under such a leader, they no longer count as pending, and `status` advises its upgrade. Gating the moves on version 5 was rejected, since they end a full disk.
`TestMoveBesideAFullNodeIsPendingOnlyUnderAnUpgradedLeader` failed without the fix.
