# Where the time goes in the fleet

The fleet had not run since the second version, and every read now waits for a quorum. This is one run of each phase at 922a3c61. Nothing was optimized.

48 nodes in three zones and 24 generators, each a virtual machine with 8 AMD EPYC cores, held 128 shards and 2 billion keys, without TLS and with `--memory-limit 16GiB`.
The commands are those of [Deployment](../docs/deployment.md#load-testing), with a warm-up of 30 s and a duration of 2 minutes. The main phase began 20 s after the load.
Shares of time are differences of `/proc/stat`, `/proc/diskstats` and `/proc/pressure`, sampled each second on every machine. The network is a tunnel that uses the machines' CPUs.

| | load of 2 billion keys | `jobqueue` at 400,000 txn/s | `jobqueue` in closed loop, 147,456 workers |
| --- | --- | --- | --- |
| result | 316 s, no failure | 48.0 million transactions in 120 s, no failure | 471,000 txn/s over 30 s, 781,000 failures |
| limit | 24 to 68 s | p50 29 ms without reads and 45 ms for a claim; p99 48 and 77 ms | 4.1 to 5.3 million txn/s |
| result over limit | 5 to 13 | p50 2.1 to 3.2; p99 3.9 against a claim | 9 to 11 |
| half, 90% and all generators finished | 304, 312, 316 s | all within 0.3 s: the schedule is fixed | all within 0.2 s, likewise |
| request: p50, p99, maximum | 68 ms, 811 ms, 64 s | 94 ms, 303 ms, 3.3 s | 115 ms, 4.8 s, 11 s |
| nodes computing (user time) | 36% | 35% | 38% |
| nodes in the kernel, which includes sending | 20% | 28% | 28% |
| nodes idle during disk requests | 1% | 2% | 2% |
| nodes' time withheld by their hosts: mean, maximum | 7%, 33% | 5%, 30% | 4%, 26% |
| nodes idle otherwise | 36% | 31% | 29% |
| time in which a runnable thread of a node had no CPU | 23% | 36% | 37% |
| disk of a node: busy, written | 24%, 166 MB/s | 33%, 74 MB/s | 34%, 69 MB/s |
| sent by a node | 29 MB/s | 21 MB/s | 26 MB/s |
| generators idle | 89% | 44% | 39% |

The load's shares cover its first 312 s, which is the 90% mark.

## How the limits were counted

- **Load.** A key and its value average 100 bytes, so three copies are 12.5 GB per node. The disks' bandwidth was not measured alone. The busiest wrote 183 MB/s, which gives
  68 s, and would give 24 s if scaled by the highest busy share of 36%. The nodes wrote 52 GB each, 4.2 times the data.
- **Latency.** `benchmarks/networkfloor` sent single bytes in the protocol's patterns for 20 s beside the load. A bare round trip took 7.4 ms there, and 2.7 ms on the idle fleet. The patterns
  omit the confirmation of reads, so the limit is that of a design without it.
- **Rate.** 384 cores at the 73 to 93 µs (the roofline in `docs/performance.md` of 6de2e5db) that a `claim` needs without reads, syncs, Pebble and garbage collection. That cost was measured on another machine, and ignores the network.
  At 400,000 txn/s, the node processes used 426 µs per transaction, and their machines 597.

## What the machines waited for

- **Load.** The generators waited for the shards, and the shards for their slowest replicas. The storage engine stalled writes 4,154 times, on all nodes. Four nodes lost a third of their CPU time to
  their hosts. They logged 805 of the 1,135 waits for a checkpoint and 120 of the 156 blockages. Each generator writes to all shards, so the tail is short: 4 s. The last one had lost 24% of its CPU time.
- **Main phase.** No resource was saturated on average. A transaction waited for its round trips, which CPU contention lengthens: a prewrite or commit spent 11 ms at its leader on average,
  and 24 to 42 ms on the five slowest leaders, of which four lost 14 to 30% of their CPU time. There were 75 million such steps in 40 s, and 486,000 lock waits. The busiest shard applied 1.23 times the mean.
  In profiles of four nodes, applying entries took 29%, compactions 16%, system calls 13% and the scheduler 10%.
- **Slowest 1%.** 19 generators had a p99 of 266 to 297 ms. The other five, with 317 to 1,442 ms, all lost 10% or more of their CPU time; two that lost 14% were among the 19.
- **Closed loop.** The rate began at 645,000 txn/s, and fell to 411,000 within 35 s while the nodes' idle time stayed near 29%. Their disk reads rose from 3 to 8 MB/s. Which shards limited it was not measured.

## Faults at 400,000 txn/s

| fault | effect |
| --- | --- |
| `kill -9` of one node, restarted after 15 s | No failure; p99 1.1 s for one interval. |
| One zone partitioned for 20 s | 676,000 failures. The last was 35 s after the partition ended. |
| `kill -9` of all nodes, restarted after 3 s | Commits resumed 6 s after the kill, and 3.9 million transactions failed. **The rate had fallen to 340,000 txn/s when the run ended 70 s later, and had not recovered.** |

The queue verified in every phase, and no lock stayed. A history of 167,055 transactions beside the faults had no anomaly. Afterward all shards were fully replicated without an operator.

## What stands in the way

The fleet has little reserve at its reference load: it sustains less than 1.2 times that in a long closed loop. The second version completed 640,000 txn/s at a p99 of 272 ms, and had a p50 and p99 of 47 and 118 ms at 400,000.
That was on other hosts, so the difference is not a measured cost of the fixes. The kernel and the tunnel take 44% of the nodes' busy time, which suggests fewer packets per transaction as the first step,
and the decline under overload is the first thing to explain.
