# Performance of the first version

These are the published figures of e702103, kept because several were not measured again. The method is that of
[docs/performance.md](../docs/performance.md).

## Setup

- A KVM guest with 32 AMD EPYC CPUs, 125 GiB, ext4 on a virtual disk, Linux and Go 1.26.8.
- 3 nodes, 16 shards, 3 replicas, fsync and default settings. Servers run on 12 CPUs and the client on 4.
- `claim` reads 3 keys and writes 5. Every run verifies its data, and none found a violation.
- A first touch of memory is slow in this guest, so new nodes have a higher p99 while their heaps grow.
  Measurements follow a warm-up.
- A figure is one run unless several are listed. Repeats differ by 10%, and by 30% with the host's load.
- † marks a run that shared the disk with another busy cluster on the other 16 CPUs.
- Figures are from c104274. Those marked ‡ or †, and those of the fleet, are from earlier commits.

## Targets

| measurement | target | measured | result |
| --- | --- | --- | --- |
| `claim` uniform at p99 <= 25 ms | 4x PostgreSQL: 80,000-89,000 txn/s | 73,350 for 5 minutes, at p99 21.5 ms: 3.3-3.7x | missed |
| server CPU per `claim` | 160 µs | 130 µs in that run | met |
| one worker, `claim` p50 | etcd's: 3.28 ms | 2.50 ms | met |
| `claim` Zipf, 1,024 workers | 80% of the serial limit and of the peak, no timeout | 3,426, 3,770 and 3,774 txn/s on one cluster: 78%, 85% and 80% of the limit, and 89-98% of the peak; no timeout | met in two of three runs |
| `jobqueue`, 1% abandoned, backlog of 1 million, p99 <= 25 ms, p99.9 <= 250 ms | 40,000 txn/s | 44,725 for 5 minutes, p99 21.0 ms, p99.9 31 ms; on a host that delayed the CPUs for 587 s in total, 34,264 at p99 43 ms | met on a quiet host |
| one tenant, one queue, one counter | 10,000 txn/s | 34,650 | met |
| head scan behind 5 million deleted entries, p50 | 2x a fresh queue's | 0.53 against 0.52 ms‡ | met |
| the same, with a snapshot open for 10 minutes | 2x | 0.92 against 0.81 ms† | met |
| counter read after 5 million commits of one add each, p50 | 2x | 0.42 against 0.46 ms‡ | met |
| `jobqueue` with 100 million resident keys, 4 GiB per node | 60% of the small-data rate, within the limit | 34,450 txn/s for 30 s right after the load, against 55,311: 62%; peak RSS 3,390 MiB‡ | met |
| 30 minutes of `jobqueue` at 12,000 txn/s, `--outcome-retention 5m`, servers on 6 CPUs of a fleet machine | memory and disk level off, rate within 5% | rate within 1% in each 5 minutes; from minute 7, RSS 836-920 MiB and disk 4.2-4.4 GiB; p99 55 ms, slowest 151 ms‡ | met |
| `kill -9` of a shard leader at 38,000 txn/s | p99 back within 3 s | 15 ms after 1 s, against 17 before; 2 of the next 13 half seconds had 29 ms | met, apart from those |
| `kill -9` of the oracle's leader at 38,000 txn/s | p99 back within 3 s | 12-23 ms from 1.4 s on | met |

- **Failover.** No transaction failed, and the slowest took 1.0 s. A client that keeps the goroutines of its backlog
  has a higher p99 from its own garbage collection. On a slower machine, 36,000 txn/s was 63% of the peak. There the backlog
  ended within 3 s in three runs, with later half seconds of up to 53 ms. In two runs whose p99 was already 35-38 ms before
  the kill, two nodes could not keep up, and p99 stayed at 0.4-1.2 s.
- **Old queues.** The table shows repeated scans. The first scan after the 5 million deletions took
  0.16 s, and 0.6-1.3 s with the snapshot open.
- **Hot keys.** With Zipf traffic and 1,024 workers, p50 is 5 ms and p99 3.1 to 3.4 s, because the busiest
  tenant's transactions queue for its keys. Next to a bulk load on the same disk†, the rate fell to
  1,161 txn/s and 480 transactions reached the timeout of 10 s.
- **Open loop.** At a fixed arrival rate, p99 is higher than with a fixed number of workers. `claim` at
  50,000 txn/s had 21.5-24.1 ms‡ in runs of 8 s on a quiet machine, and 38 ms†. `jobqueue` had
  43 ms† at 40,000 with the default backlog, and 228 ms† at 28,000 with a backlog of 1 million.

```sh
go build -o bin/ ./cmd/primakv ./benchmarks/operations
go -C benchmarks/peers run . -stores primakv -modes uniform -workers 831 -warmup 20s -duration 300s
benchmarks/measure.sh claim --workers 1024 --warmup 5s --duration 10s + claim --workers 1 --duration 3s
benchmarks/measure.sh jobqueue --backlog 1000000 --workers 512 --warmup 20s --duration 300s
benchmarks/measure.sh jobqueue --tenants 1 --workers 256
benchmarks/measure.sh load --keys 100000000 + jobqueue --resident-keys 100000000 --workers 1024 --warmup 8s --duration 30s
taskset -c 12-15 bin/operations -snapshot-age 10m -failover-rate 38000
```

`measure.sh` takes its CPUs from `SERVER_CPUS` and `CLIENT_CPUS`, by default 0-11 and 12-15. The two Go
programs have flags for them.

## PostgreSQL and etcd

`claim` uniform, in turn on one machine. PostgreSQL ran before and after PrimaKV's 5 minutes, for 8 s per
level. Neither peer is sharded.

| store | workers | txn/s | p50, p99 in ms | server µs |
| --- | ---: | ---: | --- | ---: |
| PrimaKV | 831 | 73,350 | 10.8, 21.5 | 130 |
| PostgreSQL | 96 | 19,883, 21,903 | 4.0-4.4, 11.1-12.5 | 394-435 |
| | 128 | 20,013, 22,254 | 5.1-5.7, 19.2-19.8 | 391-439 |
| PrimaKV | 1 | 399 | 2.50, 3.2 | 5,172 |
| PostgreSQL | 1 | 837 | 1.18, 1.6 | 1,019 |
| etcd | 1 | 255 | 3.28, 19.5 | 15,208 |

On Zipf traffic with 1,024 workers, PostgreSQL reached 5,171 txn/s. etcd reached 3,941‡ on uniform traffic with 64 workers, at a
p99 of 50 ms.

```sh
go -C benchmarks/peers run . -stores postgresql -modes uniform -workers 96,128 -warmup 2s -duration 8s
go -C benchmarks/peers run . -modes uniform -workers 1 -duration 4s
```

## Against `baseline`

`baseline` is commit 6d36c4d, the first complete system. The table is `claim` uniform with 768 workers, in three
alternating runs of 14 s on a machine that ran nothing else.
[journal/baseline.md](baseline.md) compares other workloads.

| | `baseline` | current | ratio of the medians |
| --- | ---: | ---: | ---: |
| txn/s | 34,303, 36,804, 38,495 | 63,514, 73,235, 75,712 | 1.99 |
| p99 ms | 43.0, 40.7, 39.4 | 23.7, 19.2, 18.0 | 0.47 |
| server µs per transaction | 286, 266, 247 | 151, 129, 122 | 0.49 |
| client µs per transaction | 87, 80, 78 | 48, 42, 40 | 0.53 |

## Other operations

`benchmarks/operations` times one caller, including the start of the transaction, and verifies the
results. Cells are the p50 of one run.

| operation | usual size | | ten times that |
| --- | --- | ---: | ---: |
| point read | 100 B | 0.39 ms | 0.38 ms |
| batch read | 100 keys | 0.59 ms | 1.5 ms |
| scan of one shard | 100 keys | 0.46 ms | 1.1 ms |
| scan of all shards | 100 keys | 0.64 ms | 1.5 ms |
| single put, in one phase | 100 B | 0.96 ms | 0.98 ms |
| put of a large value | 100 kB | 1.4 ms | 7.5 ms |
| read of a large value | 100 kB | 0.48 ms | 1.2 ms |
| large transaction | 10,000 keys | 19 ms | 173 ms |
| gateway `Begin` and `Commit` | 5 keys | 3.5 ms | 4.2 ms |
| bulk load | 1 million keys of 100 B | 0.61 s | 17.7 s |
| backup | the same | 0.47 s | 8.6 s |
| restore | the same | 1.2 s | 16.1 s |
| restart of all nodes after `kill -9` | the same | 0.94 s | 4.4 s |
| rebuild of a wiped node | the same | 1.4 s | 12.7 s |

The last five cells of the right column are from another machine of the same kind. In the next table, the data exceeds the nodes'
caches but not the operating system's. Each cell has three runs.

| data beyond memory | results |
| --- | --- |
| batch read of 100 adjacent keys among 16 million; of 1,000 | 1.0-1.2 ms; 3.1-3.4 ms |
| scan of all shards for 100 keys; for 1,000; for 1 million | 1.3-1.4 ms; 2.7-3.1 ms; 1.2-1.4 s |
| `load --keys 30000000` | 765,000-848,000 keys/s; the slowest transaction took 3.3-4.4 s |
| the first 8 s of `jobqueue` over those keys, 1,024 workers | 26,000-35,000 txn/s, p99 97-215 ms |

Loading 100 million keys took 135 s‡.

| further runs‡ | result |
| --- | --- |
| `claim` uniform, 1,024 workers, plaintext | 54,658 txn/s, 166 server µs |
| the same with mutual TLS, and `/metrics` read every second | 53,995 txn/s, 171 server µs |
| `jobqueue --plain`, 512 workers | 23,851 txn/s, p99 222 ms, 1.26 attempts each |
| `jobqueue`, 3 nodes with 128 shards, 10 s† | 20,613 txn/s, p99 20 ms |
| `jobqueue`, 12 nodes with 16 shards, 10 s† | 24,985 txn/s, p99 20 ms |

[Testing](test-runs.md) has the figures of the fault scenarios.

## Roofline

These costs were measured on the same kind of machine. Its third-level cache is shared with other
guests, so a dependent load beyond the second-level cache takes about 250 ns
([journal/apply-path.md](apply-path.md)), and waking a thread takes 50-70 µs
([journal/thread-wakeups.md](thread-wakeups.md)). The counts assume one shard per key.

| server work per `claim` | unit cost | count | µs |
| --- | --- | ---: | ---: |
| requests, 8 per frame | 2.4 µs | 14 | 34 |
| Raft commands on 3 replicas, 16 per entry | 1.5 µs | 10 | 15 |
| prewrite and commit of a key on one replica | 1.6-2.9 µs | 15 | 24-44 |
| sum, without reads, syncs, Pebble and garbage collection | | | 73-93 |
| measured | | | 130 |

| bound | txn/s |
| --- | ---: |
| 12 server CPUs at that sum | 129,000-164,000 |
| 12 server CPUs at the measured 130 µs | 92,000 |
| 4 client CPUs at the measured 41 µs | 98,000 |
| measured, with 831 workers for 5 minutes | 73,350 |

That rate uses 9.5 of the 12 server CPUs and 3.0 of the client's 4. No loop is saturated, and a transaction
is a chain of short waits, so more workers add more latency than throughput. At these costs, 4 times
PostgreSQL's rate would need 87-96% of the servers' CPUs.
[journal/background-apply.md](background-apply.md) measures why the rest stays idle, and [journal/latency-tail.md](latency-tail.md) analyses the p99.

A lone `claim` is bound by sequential steps: a read-only transaction takes 0.44 ms, and a replicated
write adds 0.7 ms, of which a sync is 0.2-0.3 ms. Reads and two such writes give 1.8 ms, against 2.3-2.9.
The busiest Zipf tenant has 8.75% of the transactions and commits them one at a time, so that workload
cannot exceed 1 / (0.0875 x one worker's p50). `jobqueue` avoids this limit with `SkipLocked` and `Add`.

## Fleet

**The target of 400,000 txn/s over 2 billion keys, at a p99 of 54 ms and with no failure, is not reached.**
The fleet commits 395,000 for 5 minutes. Most clients see a p99 of 0.3 to 0.5 s, and 0.9% of the
transactions time out. Every run that was not interrupted verified its data.

128 virtual machines with 3 cores and 12 GiB each run 384 nodes and 128 shards, with `--memory-limit 3GiB`
and without TLS. Generators with 6 cores offer `jobqueue` (Zipf, 1% abandoned). The idle round trip is
2.9 ms. The network is a tunnel that takes a third of each machine's busy CPU and carries about 30,000
packets per second, and machines differ in speed by up to a factor of 2. Half the servers' clocks are
set 50 ms ahead. Each row is one run. [Deployment](../docs/deployment.md#load-testing) has the commands, and
[journal/fleet.md](fleet.md) the analysis and the other runs.

| 2 billion resident keys | achieved txn/s | p50, p99, p99.9 in ms | failed | cores: servers, clients |
| --- | ---: | --- | ---: | --- |
| 400,000 offered for 300 s by 21 generators, after 220 s at 330,000 | 394,994 | 147, 10,486, 10,945 | 1,089,537 | 125, 47 |
| each of the 17 generators that kept up | 19,034-19,058 | 132-217, 307-510, 999-1,376 | 0 | |
| 400,000 for 300 s by 24 generators, after 60 s of warm-up † | 383,696 | 3,441, 11,141, 17,826 | 6,607,803 | 132, 54 |
| 250,000 for 70 s, right after a restart † | 249,446 | 141, 237, 311 | 0 | not measured, 39 |
| closed loop of 86,016 workers for 15 s, reading no resident key | 496,432 | 142, 424, 1,556 | 0 | 134, 49 |

† precedes the last changes to overload handling. Cores are those of the processes; with the kernel and the
tunnel, the server machines used about 200. Loading the keys took 400 s.

- **The failures of the first row** all came from 3 generators that fell 10 s behind their schedule. The 3
  slowest of the 24 had already been left out. The likely cause is their machines' packet rate.
- **The latency** comes from batching. A generator exchanges packets with 128 leaders, so within its packet
  rate it can write to each only every 10 to 15 ms, and a transaction has up to 6 such round trips. One
  worker alone has a p99 of 33 ms.
- **The peak** over resident keys is not established. The closed loop left the servers 44% idle.

### Scaling

1,042 txn/s per node, one shard and one machine per 3 nodes. Only the largest fleet had resident keys.

| nodes | txn/s | p50, p99 in ms | txn/s per core in use: processes, machines | closed loop of 672 workers per shard: txn/s per installed core |
| ---: | ---: | --- | --- | ---: |
| 24 | 24,997 | 44, 64 | 3,805, 2,159 | 2,224 |
| 96 | 99,990 | 73, 139 | 3,534, 1,997 | 1,795 |
| 384 | 394,994 | see above | 3,160, 1,971 | 1,293 |

At equal load, a core of the largest fleet does 83% of the work of one of the smallest; the target was 75%.
The closed loop reaches 58%, because its fixed number of workers waits longer.

### Failures

One run of 150 s at 400,000 txn/s over 2 billion keys achieved 391,572, and 0.6% of its transactions failed.
The plot merges all generators, so its p99 is that of the slowest. The table gives the median generator's,
which is normally about 250 ms.

![Rate and latency through the failures](first-version-faults.svg)

| fault | effect | target |
| --- | --- | --- |
| power loss of a machine | p99 1.0 s, and normal within 3 s; no failure | met |
| power loss of the oracle's leader | no progress for about 1 s, and the full rate after 4 s; p99 rose to 7.7 s while the backlog drained, and took 50 s to return | missed |
| coordinator killed with 5,000 transactions in flight | its locks were gone in 6.2 s; it overlapped the previous recovery | missed |
| resolver storm | one outcome in each of 11 storms, resolvers' p99 62 ms; the load's p99 was 1.2 s for a second, and normal within 6 s | not shown |
| one zone partitioned for 10 s | the rate fell to 170,000-340,000, and was back 7 s after the healing; p99 was still 2 s when the run ended, 35 s after it | met |
| power loss of all 128 machines, in an earlier run at 50,000 txn/s | commits resumed after 6 s and the rate after 12 s, the restart included; p99 was still 8 s when the run ended, 28 s after the loss | |

Every generator verified its queue. The recorded histories, of 99,745 transactions and of 32,220 in the last
row's run, had no anomaly.

### Many nodes on one machine

| nodes on 16 CPUs | ready after | idle cores | memory |
| ---: | ---: | ---: | ---: |
| 384 | 3.3 s | 0.9 | 10.1 GiB |
| 1,000 | 10.0 s | 1.0 | 27.1 GiB |

`jobqueue` verifies on both, and the scenario `random` passed once on 384 nodes.
