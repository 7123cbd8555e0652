# The order of the prewrites

**Problem.** The two merged lines disagreed. The release [locks the primary first](bug-failed-commit-locks-available-shards.md), so that an outage of its shard leaves no locks on healthy ones.
That costs a round of replication. The other line [prewrites it last](group-commit.md), which saves the `Commit` request. The merge used the last order while other prewrites were pending on the primary's shard,
and the first otherwise. Every commit with a validation, and every commit before cluster version 6, so took three rounds.

**Choice.** One rule. The first order only obtains evidence that the shard replicates, and a response to any prewrite or `Commit` within two commit latencies is such evidence too.
With it, the primary comes last where that is possible, and otherwise all prewrites are parallel, without the probe that large and contended commits sent. Gateway commits keep the first order.

| option | verdict |
| --- | --- |
| Count the response to a read as evidence. | Not built. A shard whose disks hang still confirms reads. |
| Bound the age at 25 ms. | Not built. In an overload, commits would then take a third round just when it costs most. The latency's average ends at 250 ms. |
| Without evidence, start the secondaries at the shard's next response to any commit. | Not built. It needs a list of waiting commits per shard, for those of a load that is too light to have one. |
| Keep the condition of another pending prewrite. | Dropped. It spared a sequential client the unknown outcome, but a client of many shards rarely meets it. |

**Gain.** Median latency in ms of a transaction that rewrites three keys. The simulator had 8 shards, a round trip of 1 ms and syncs of 0 to 4 ms.

| txn/s | version 5 | version 6 | version 6, with a validation |
| ---: | --- | --- | --- |
| 20 | 14.9 to 14.9 | 15.1 to 15.1 | 19.7 to 19.7 |
| 200 | 13.6 to 12.0 | 13.6 to 12.4 | 18.0 to 16.9 |
| 2,000 | 12.1 to 10.0 | 10.1 to 10.0 | 17.4 to 15.2 |

**No gain in throughput was shown.** `bench jobqueue` ran three times, alternately, on 4 CPUs of a machine with a load average near 90. With 16 shards it had 3,907, 9,729 and 6,704 txn/s before, and 4,582, 8,340 and 7,920 after.
With 128 it had 1,456, 952 and 2,245, and then 1,844, 1,851 and 1,529.

**Cost.** In `TestOutageUnderLoadStrandsOnlyTheCommitsAroundItsStart`, at 2,500 txn/s and a round trip of 2 ms, ten outages left 46 transactions with locks on healthy shards, against 43 under the merge's rule.
27 of them had begun after the outage, against 20, and none later than 9 ms after it.
