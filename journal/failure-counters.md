# Each failure has a cause and a shard

**Problem.** A zone partition on the [fleet](fleet-before-the-merge.md) failed 1.5 million transactions beside idle CPUs. The benchmark had logged five errors, so the cause had to be inferred from latency histograms.
The gauge of version memory showed 8.25 GB, while the free disk space capped it at 2.65.

| where | counter | decision |
| --- | --- | --- |
| leader | requests by type, and the sum of their pressure | A sum, since a gauge that is read once per second misses a burst. They stay out of the node's report, which the metadata leader would otherwise receive for each shard. |
| node | the limits of versions and locks in effect, and the time of write stalls | A stall counts while it lasts, and without Pebble's metrics, which a hung disk blocks. |
| benchmark | failures by cause, shard and retry; reruns by cause; busy workers | Each half second. A failure is classified from its error, so a success costs nothing. |
| benchmark | the client's queue of each shard | Only the congested shards and the slowest one, and only of the first client. A sample wakes a client, which would add to the load of thousands of light ones. |

**Check.** In the [recovery benchmark](recovery-benchmark.md), two replicas of shard 4 were stopped for 300 of every 310 ms.

| source | shard 4 | the other eight |
| --- | --- | --- |
| failures | 62,558 of 63,238, of which 61,702 were refusals in the client | under 70 timeouts each; 195 timeouts named no shard |
| mean pressure in `/metrics` | 1.57 | 0.01 to 0.02 |
| one client | 3,162 waiters at a limit of 31, shedding, with a round trip of 632 ms | not congested |

**Cost.** In one profile of 6,600 txn/s, counting requests took 0.05% of the servers' CPU time, and sampling the client 0.06% of the generator's.

**Limits.** Shard 0 stands for the oracle, for the queue that all new transactions pass, and for an unknown shard. The timeout of a read is the plain error of its context, and names at most the shard of the previous attempt.
A failure through the gateway names no shard. Requests that the loop's queue refuses count only as `backlog_refusals`.
