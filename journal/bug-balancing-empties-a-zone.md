# With one of three zones down, balancing moved whole shards into one zone

**Found by** an independent tester (a model) of earlier testers' leads.

**Symptom.** Nodes were in zones a, a, a, b and c, and c was replaced. 3 of 12 shards left b, and the later loss of a lost them.

**Cause.** With fewer than three usable zones, placement ignored zones, and evened the replica counts.

**Fix.** With two zones or hosts, two replicas may share one, but not all three. Counting the dead zone as usable was rejected: the bug would return at `node remove`.

**Cost.** The nodes of a small second zone hold a replica of every shard.

**Test.** `TestEveryGroupStaysInBothRemainingZones`.
