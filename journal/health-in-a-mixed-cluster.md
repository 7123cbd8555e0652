# Slow-node detection until the finalization of version 6

**Problem.** In cluster version 6 the metadata leader [judges all nodes](failure-detection.md). In version 5 each node compares itself with the peak delays in its
peers' probes. During a rolling upgrade neither worked. Old nodes got no peak delays from new ones. A new node took the missing verdicts of an old metadata leader for a
missing oracle, and so declared itself blocked after 4.5 s. It then led nothing.

| option | result |
| --- | --- |
| Count any answer as contact with the oracle, and document the gap. | Not built. An upgrade can last for days, and its restarts are when nodes are slow. |
| Use the leader's judge if it has one, and a fallback otherwise. | Not built. With few upgraded nodes, that judge would take its reference from the nodes that have just restarted, and lead least. |
| Keep the comparison of version 5. | Not built: a second implementation of each rule, about 400 lines. |
| Until the finalization, each node runs the same `Judge` on itself, with reports made from its peers' probes. | Chosen. The mode depends only on the cluster version. |

Each node also takes a peer for slow by its round trips, as in version 5. `version5/health.go` writes and reads the old fields. The budget of evictions and the
ratings of hosts need all nodes' reports, and start with the finalization. Version 5 has neither.

**Wrong guess.** A node first reported the peak of 1 s, which marks a missing measurement, whenever it had no median round trip. A healthy node beside two unfit peers has
none either, so its peak ended their eviction. The mark now lasts for the first 2 s.

**Checks.** Three processes, of which one or two were upgraded from 6de2e5db, at 600 txn/s. One was then stopped for 160 of each 200 ms. One run each, without a failed transaction:

| new binary | nodes | without a fault | with the pauses |
| --- | --- | --- | --- |
| 2670944d | one new, which is paused | it is blocked, and leads nothing | |
| this design | the same | it leads its 4 shards again | it is slow, and they move |
| this design | two new; the old one is paused | no node is slow | the old node is slow, and its 5 groups move |

The simulator's latency tests pass with `-degradation-version 5`, except for the three that need the ratings of hosts.
