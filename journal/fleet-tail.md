# The fleet's tail and capacity: bottlenecks in turn

[fleet-capacity.md](fleet-capacity.md) continues this entry.

48 servers with 8 cores, 128 shards, 16 and later 24 generators. e702103 had p50 151 and p99 713 ms at 400,000 txn/s, and 515,000 txn/s
with timeouts. Every figure is one run, and the network drifts by 30% within minutes, so only large differences count.

| build | run | result |
| --- | --- | --- |
| dd358c5 with the first distance rule | 400,000, no resident keys, 30 s | p50 47, p99 131 ms |
| | the same on 384 nodes | 77, 218 |
| | 800,000 | 540,000 txn/s |
| | 200,000 from 1,008 clients | 12,000 txn/s |
| b641357, half of the fleet | 400,000 (like 800,000), no resident keys | 398,000 txn/s, p99 3.7 s |
| | 100,000 from 500 clients | 77, 188 |
| e1917bc | 400,000, right after loading 2 billion keys; 2 minutes later | 52, 216; 58, 161 |
| bb11ea4 | 400,000 for 5 minutes; 800,000; 1,008 clients for 5 minutes | 49, 126; 643,000 txn/s; 129, 709 with 47,351 failures |
| bb11ea4's nodes, and clients with the limit by demand | 800,000; 400,000 with TLS for 5 minutes | 647,000 txn/s; 48, 122 |
| the same, and busy clients do not delegate | with TLS: 800,000; 1,008 clients for 70 s | 634,000 txn/s; 120, 389 |
| the same nodes, clients of 5b4965a | 600,000 with TLS for 5 minutes | 79, 340, no failure |
| 4818cdb | 400,000 on 384 nodes for 5 minutes; both runs with faults | 95, 391, no failure |

The 75 minutes ran b641357. The runs on 6 machines are from about dfaf843, and the power loss from 4818cdb.

## 1. Fixed pacers, and leaders on slow hosts

See [batching-on-demand.md](batching-on-demand.md) and [distant-leaders.md](distant-leaders.md).

## 2. Inherited leaderships shared one loop

At 800,000 offered, the median shard had a write latency of 11 ms and 24,000 commands per second. Three shards of one node had 33 to 55 ms
and 2,300. All three had come from one slow peer, since placement gave all shards of a leader the same successor, and all followers of a node
shared one loop. One node led 7 shards where the average was 2.7. Successors now differ, and followers have as many loops as leaders. The two
changes were not measured separately. Afterward no node led more than 5, and the slowest shard that kept its leader had 25 ms against a median of 16.

## 3. A connection from each light client to each node

1,008 clients opened 48,000 connections, and every request was its own packet. See [many-clients.md](many-clients.md). With one connection
each they sustain 200,000 txn/s, but p50 is 120 ms. Why it is that high was not measured.

## 4. The generators' garbage collection

At 45,000 txn/s a generator collected twice a second, for 30 to 90 ms. Later runs use 24 generators and `GOGC=800`.

## 5. Single clients that stop

Generators got 6 to 200 txn/s for 5 to 10 s at the start of a run. We blamed the client's window, and then delegation
([load-control.md](load-control.md)). Both had a feedback loop, but the stalls remained after both fixes. The failures named the same shard in
different clusters, which should have been the first hint. Every claim of a new `Queue` scanned the partition counts until one scan had ended, so 400,000 callers
queued at one shard, and the client's window counted them and stopped all others. Now one claim scans, and waits for a shard do not count.
After both changes, a run at 600,000 had a p99 of 350 ms in its first 2 s, where runs at 400,000 had had 1 to 5 s. **800,000 was not tried again.**

## 6. What remains at 400,000

The median half second has a p99 of 120 to 140 ms, so the tail is the ordinary path and not stalls. A generator whose host withheld nothing had p50 43
and p99 106; one that lost 0.7 cores had 55 and 138. The worst half seconds, at 170 to 340 ms, coincided with a node's garbage collection, a
compaction or a leadership transfer. Four attempts on the path gained under 5% each (more Raft entries in flight, more timestamp requests, one connection for
both directions, no linger between nodes). A claim's 7 round trips are the next thing to change.

## 7. Eight nodes per machine collapse (not fixed)

384 nodes use 217 cores for what 48 do with 139. Nine minutes into the load, the busiest machines were at 6.7 of 8 cores. The coordinator's crash with 5,000 transactions
then started a backlog, its locks took 8.2 s to go, and the backlog never drained. The partition, restarts and rebuild followed on schedule, and the rate fell from 350,000 to 57,000 txn/s.
There were 80 to 380 elections per 10 s, and most sampled failures were reruns after a conflict. Which of them sustains the overload is unknown.
One machine's profile had 31% in loops, 20% in system calls, 19% in the Go scheduler and 6% in compactions. Each process assumes that it has all 8 cores, which is the first thing to change.

The fault runner reported one violation there: the cluster was not ready within a minute, because the rebuild took 116 s. Its history had no anomaly.

The same faults on 48 nodes, without resident keys, caused no failure of the queue. That run's load began 47 s late, for an unknown reason, and so missed the two kills,
which a second run repeated. The three seconds with a p99 near 1 s during the restarts are unexplained.

## 8. Overload on one machine (not fixed)

At d71d9e3, one client kept 64 to 78% of the peak at twice that load, where e702103 kept 84 to 93%. We suspected the last two changes of the
client's window. Two rounds at 80,000 offered to 4 CPUs, on a busy machine, did not support that:

| variant | txn/s |
| --- | --- |
| both changes | 41,865, 27,556 |
| waits for a shard count again | 36,800, 28,149 |
| no limit by demand | 34,497, 28,169 |
| neither | 32,614, 26,138 |

Those rounds did not include 1,000 clients, which kept under 5%. At the same commit, the healthy rates were 1.01 (`jobqueue`) and 0.97 (`claim`) times those of e702103.

## The figures of these builds

| nodes | offered txn/s | achieved | p50, p99, p99.9 in ms | failed | server cores | target |
| --- | --- | ---: | --- | ---: | ---: | --- |
| 48 | 400,000 for 5 minutes | 399,995 | 49, 126, 442 | 0 | 139 | 50, 100, 250: **p99 and p99.9 missed** |
| 48, mutual TLS | 400,000 for 5 minutes | 400,026 | 48, 122, 165 | 0 | 145 | the same: **p99 missed** |
| 48, mutual TLS | 600,000 for 5 minutes | 600,225 | 79, 340, 627 | 0 | 163 | |
| 48 | 800,000 for 20 to 30 s, three runs | 634,000-647,000 | 987-2,195, over 10,000 | 2.5-7.6 million | 170-183 | p99 250: **missed** |
| 48 | 200,000 from 1,008 clients for 5 minutes | 199,853 | 129, 709, 2,212 | 47,351 | 112 | p99 250: **missed** |
| 48, mutual TLS | the same for 70 s, with later load control | 200,030 | 120, 389, 725 | 0 | 118 | p99 250: **missed** |
| 384 | 400,000 for 5 minutes | 399,948 | 95, 391, 692 | 0 | 217 | p99 150: **missed** |

Cores are those of the node processes. With the kernel and the tunnel, the machines used 60 to 80 more. A node has `--memory-limit 16GiB`,
or 2GiB with 8 nodes per machine.

### Faults

48 nodes without resident keys ran 400,000 txn/s through these faults, with no failed queue transaction. p99 was otherwise 90 to 140 ms.
A history of 144,100 transactions beside the load had no anomaly, and 107 of them failed under its timeout of 2 s. The two kills are from a second run, without a history.

![Rate and latency through the faults](fleet-tail-faults.svg)

| fault | highest p99 of a half second | target: within twice after 3 s |
| --- | --- | --- |
| `kill -9` of a machine's node; of the oracle's leader | 487; 647 ms | back in 1 s |
| a disk of 20 IOPS; 10% packet loss | 174; 243 ms | met |
| a coordinator killed with 5,000 transactions | 134 ms | met, but **its locks took 3.9 s** instead of 3 |
| 200 resolvers on one lock | 129 ms | met |
| one zone partitioned | 1,122 ms | back in 2 s |
| rolling restart, one machine per second | 1,040 ms, and twice more above 900 | **missed** in those three seconds |
| rebuild of a wiped machine, in 6 s | 278 ms | met |

**With 384 nodes and 2 billion keys, the fleet did not survive the sequence.** It recovered from the kill of a machine and of the oracle's
leader within 3 s, and had no failure with a disk of 20 IOPS or with packet loss, although p99 reached 1.1 and 1.2 s. With its machines at 6.7 of 8 cores,
it then fell behind during the coordinator's crash and never caught up: through the partition, the restarts and the rebuild, 50 million transactions failed and the
rate fell to 57,000 txn/s. The queue verified, and a history of 194,604 transactions had no anomaly.

### Small clusters on separate machines

| measurement | result | target |
| --- | --- | --- |
| `jobqueue`, one worker, p50, three runs | 11.5, 13.3, 15.4 ms: 4.8, 4.6, 5.3 round trips (first version: 7.7-9.0) | 5: met in two runs |
| `jobqueue` at 50,000 txn/s on 6 nodes with 8 cores, 250 million keys, 90 s | p50 34 ms, p99 113; by generator 28, 78 and 40, 124 | 28, 55: **missed** |
| `claim` uniform at that rate without resident keys, p99, three alternating runs | 132, 79, 113 ms (first version: 118, 108, 124) | half: **missed** |
| 75 minutes at 3,125 txn/s on each of 4 shards, 3 nodes with 4 cores | p50 21 ms, p99 62, no failure; RSS 2.0-2.2 GiB throughout; disk 4.4-4.7 GiB from minute 60 | level: met |
| power loss of all 3 nodes at 10,000 txn/s, twice, with a restart after 3 s | no lost commit; the slowest transaction took 5.5 s | met |

The long run lost a machine in about its 50th minute, after which the others' disk use rose by 2 GiB.
