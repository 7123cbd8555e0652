# The fleet's tail and capacity: bottlenecks in turn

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
