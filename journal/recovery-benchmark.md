# A benchmark of the recovery from a fault under load

**Problem.** The [fleet](fleet-before-the-merge.md) failed millions of transactions after a partition and after a crash of all nodes. No benchmark of one machine held an offered rate through a fault,
so each attempt at a fix needed the fleet.

**Design.** `benchmarks/recovery` runs `bench jobqueue` in an open loop on three zones, through a crash or a pause of all nodes, a partition of one zone, or stolen CPU time.
Two nodes that share a shard run for 10 of every 60 ms. The recovery time runs from the end of the fault to the last half second with a failure, without a commit, or with a median above 500 ms.

| option for the network | decision |
| --- | --- |
| A namespace per zone and a router on TUN devices, as a prototype had. | Not kept. It needs root, and a second harness. |
| The TCP proxies of the fault tests, with a delay. | Chosen. A partition delays bytes instead of dropping packets, so TCP's backoff is missing. Links within a zone have the delay too, and the proxies share the generators' CPUs. |

**First figures.** 9 nodes with 9 shards on 2 CPUs, 2 generators and the proxies on a third, tmpfs, a round trip of 3 ms, 3,000 txn/s, and a fault of 10 s. The machine was busy with other work, and the builds alternated.
That is below the benchmark's default size, for which no CPUs were free. Every run verified.

| fault | 6de2e5db: recovery, s | failed | 14e11a25: recovery, s | failed |
| --- | --- | --- | --- | --- |
| crash of all nodes | 6.4, 18.3, 7.9 | 21,058, 7,022, 5,326 | 13.8, 6.4, 6.4 | 4,746, 5,775, 5,712 |
| pause of all nodes | 19.5 | 4,842 | 9.0 | 3,912 |
| partition | 2.5 | 0 | 0 | 0 |
| stolen CPU time | 0 | 0 | 0 | 0 |

- The runs differ more than the builds do. Neither build collapsed at this size, where the nodes used 0.8 to 1.6 of their 2 CPUs.
- The recovery time alone misleads: the release's first run recovered early by failing its backlog. Read it together with the failures.
- A fault of 10 s equals the benchmark's timeout, so a crash or a pause fails some transactions in any build. A target of no failure needs a shorter `--fault-duration`.

With the two nodes stopped for 300 of every 310 ms, and 4,500 txn/s, 63,238 transactions failed in 35 s, and the rate fell to 1,156 txn/s. The [counters](failure-counters.md) name one shard for 99% of them.
Two thirds were retries of failed tasks.
