# Latency under load while CPUs are idle

## Problem

`claim --distribution uniform --workers 768` reached about 55,000 txn/s with a p99 of 28 ms, while
3 nodes used only 7.7 of their 12 CPUs.

## Findings

An execution trace of one node, with `GOMAXPROCS=4` and 3 loops, showed two causes.

- One loop's goroutine ran 74% of the time and the others 16% and 14%. Preferred leaders rotate over the
  3 nodes and loops were assigned by `group % 3`, so all shard leaders of a node shared one loop.
- The log's writer was in a system call 81% of the time. The Go scheduler does not reassign a
  processor at once during a system call, so the writer can occupy most of one of the 4.

Garbage collection is not a cause: in 3 s there was one cycle, with pauses of 0.25 and 0.33 ms, and
assists took 0.1% of one CPU.

## Decision

- A node assigns shards to loops when it opens its replicas: round-robin, first those that it should
  lead. A fixed formula was rejected because each one collides with some node count. For example,
  `(group + group/4) % 4` puts four of a node's six leaders on one loop. Replicas do not move between
  loops, so leaders that the cluster map moves later can be uneven until a restart.
- With several loops for shards, the metadata group has an additional loop, so the oracle does not
  wait for a shard's batch. Its effect was not measured separately.
- `local` gives each node 1.5 times its share of the CPUs as `GOMAXPROCS`: 6 processors and 4 + 1 loops.

The shard loops of that node now run 32-48% of the time.

## Measurements

3 nodes on 12 CPUs, the generator on 4, 16 shards. Three alternating rounds of 6 s, each on a new cluster:

| uniform, 768 workers | txn/s | p99 ms | server cores |
| --- | --- | --- | --- |
| before | 59,900, 62,300, 57,600 | 25.0, 25.2, 26.4 | 7.8-8.0 |
| new assignment, `GOMAXPROCS=4`, 3 + 1 loops | 58,700, 58,900, 58,100 | 26.8, 26.9, 28.0 | 8.6-8.7 |
| new assignment, `GOMAXPROCS=6`, 4 + 1 loops | 67,000, 68,000, 67,400 | 23.3, 23.3, 23.9 | 8.6-8.7 |

The assignment alone gains nothing: it needs the additional processors. More processors with the old
assignment and 3 loops were not measured. The second row skipped a one-worker run that preceded the others.

| same clusters | before | after |
| --- | --- | --- |
| one worker, p50 ms (1 s) | 2.34, 2.22, 2.59 | 2.16, 2.26, 2.32 |
| Zipf, 1,024 workers, txn/s (4 s) | 4,340, 4,060, 3,960 | 4,180, 4,400, 4,210 |

The machine's speed varies with the load on its other CPUs. In runs of 3-4 s, the new configuration
gave 52,000 to 87,000 txn/s at 163 to 95 µs of server CPU per transaction, and used 8.3-8.9 cores, apart
from one disturbed run. So single runs that differ by less than 20% prove nothing.

## Where the time goes now

Mean ms from temporary timers, in one run each, with the sliced bursts described below.

| stage | uniform, 87,000 txn/s | Zipf, 4,050 txn/s, attempts with a turn |
| --- | ---: | ---: |
| timestamp | 1.09 | 0.32 |
| two transfers from the client's loop to the caller and back | 0.59 | 0.05 |
| read | 0.95 | 0.51 |
| prewrite, slowest participant | 3.08 | 1.11 |
| commit | 2.38 | 0.84 |
| on a node: `fdatasync` | 0.28 | 0.26 |
| on a node: from requesting a sync to durability | 0.63 | 0.48 |
| on a node: from durability to the loop's callback | 0.07 | 0.01 |

Under uniform load a leader proposes an entry every 1.2-1.4 ms. A command waits for the entry in flight
and then for its own. No loop is saturated: the rest is a chain of short waits.

A turn is already released when `Commit` is sent, and the next holder's read cannot complete before that
commit is durable. So the busiest tenant needs two consecutive Raft rounds per transaction, however early
the turn is granted. An earlier grant was therefore not tried. Even on tmpfs, Zipf reached only 5,270 txn/s
(one run). A large gain needs reads of undecided writes, which is a change of the protocol.

## What did not work

| change | workload | reference, txn/s | changed, txn/s |
| --- | --- | --- | --- |
| followers apply bursts in slices of 16 KiB, one per batch | uniform | 76,100, 70,100 | 81,500, 68,300 |
| leaders and followers on separate loops (3 + 2 + 1 loops, 8 processors) | uniform | 76,100, 68,300 | 76,400, 71,500 |
| inline batches up to 1 ms instead of 300 µs | uniform | 65,300, 84,600, 69,800 | 66,000, 90,500, 57,400 |
| the same | Zipf | 4,000, 4,330, 4,620 | 4,220, 4,930, 3,930 |
| `proposalWindow` 2, with inline batches up to 1 ms | uniform | 60,300, 53,000 | 48,400, 55,700 |
| the same | Zipf | 4,430, 3,550 | 4,410, 4,200 |
| 10 times the pacer's target write rate | Zipf | 4,420, 4,450 | 4,790, 4,190 |

Two runs with `proposalWindow` 4 gave 5,030 and 544 txn/s for Zipf. The second coincided with a load
average above 100 from other work, and was not investigated.
