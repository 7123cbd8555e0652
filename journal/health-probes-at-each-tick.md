# Each link has its own health probe at each tick

The health monitor had two savings that cluster version 5 lacks. A probe accompanied a Raft message where there was one, and a link without
traffic had one probe per second. Each broke a rule of version 5. Commit 2670944d has both.

**Late demotions.** Two followers of one shard exchange no Raft message, so each learned up to a second late that the other had failed. A new leader
counts the silence that its node has seen toward a demotion, and `TestSnapshotOfTheNextLeaderDoesNotPostponeADemotion` took 3.97 s against its
limit of 3.5. The rule that another node may restart 6 s after a failure rests on those timers.

**Probes without the metadata commit.** Found by reading. [Old copies from before a growth](bug-copies-from-before-a-growth.md) learn that they are
outdated from the metadata commit in the probes of the added nodes. A probe that accompanied a shard's message left from that shard's loop, which cannot
read the metadata replica, and so had no commit. An added node that led a shard of the old nodes sent them only such probes. The monitor also no longer
probed the leaders of other groups, which extend that guard in a cluster with few shards.

| option | result |
| --- | --- |
| Keep the idle mode, and count silence from the last answer. | Not built. A demotion could come a second early, and elections would still rank a dead follower as reachable for that time. |
| Probe at each tick, and let the probes accompany messages. | Built first. It fixed the demotions, but needs a copy of the metadata commit that all loops can read, and keeps a lookup in each send. |
| Probe at each tick from the monitor's own loop, as version 5 does. | Chosen. The monitor needs no mutex, and silence counts from the last response. |

The idle mode existed for [quiescent shards](quiescence.md). The cost of the additional frames on idle nodes was not measured again.
[Earlier](failure-detection.md#measurements), 48 idle nodes used 2.88 cores with such probes, and 1.76 without them.

The demotion timers are those of version 5: 4 election timeouts, and 6 after a recent demotion.

`TestEachHealthProbeCarriesTheMetadataCommit` covers the second problem.
