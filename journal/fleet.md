# The fleet: bottlenecks in turn

128 machines with 3 cores, 12 GiB and 3 nodes each; 128 shards; 24 generators with 8 cores. The idle
round trip is 2.9 ms (p99 5.5 ms), so the p99 target is 54 ms. One `jobqueue` worker alone sees p50
21 ms and p99 33 ms. The network is a tunnel in user space: a packet costs about 30 µs on one thread,
which limits a machine to about 30,000 packets per second whatever its idle cores.

## Rehearsal: 24 nodes on 8 machines

12,500 txn/s had p50 37 ms and p99 63 ms; 25,000 had 55 and 122 ms. A proposal window of 2 or 3, fixed
delays and `GOMAXPROCS=1` changed nothing (p50 58 to 72 ms). Zones of unequal size put 4 replicas on one
machine. 125 million keys loaded at 600,000 per second, and a run straight after the load had latencies
of seconds while compactions caught up.

Wrong guess: that 25,000 txn/s on 24 cores predicts 400,000 on 384. With 8 leaders, batches fill by
themselves. With 128 they do not.

## 1. Packet rate

The first run offered 400,000 txn/s and got 145,000. The servers used 0.8 cores per machine, the
machines 1.85, and a generator's round trip rose to 25 to 38 ms. Each request was its own packet.

| delay of responses, requests | txn/s per generator (16,667 offered) |
| --- | --- |
| 3 ms, 4 ms | 4,500 |
| 6 ms, 8 ms | 5,000 |
| 10 ms, 15 ms | 7,000, round trip 8 ms |
| none, 15 ms, with the fix of step 2 | 10,000 |
| 10 ms, 15 ms, with the fix of step 2 | all |

## 2. Admission in the client

With the delays, the client's limit on running transactions stayed at 1,024, because it took 50 ms of
queueing for overload. 1,024 transactions of 150 ms are the 7,000 per second above. The threshold is
now 250 ms.

The delays became the pacer of distant connections (66e4c7e): from a round trip of 1 ms, a process
aims at 2,500 writes per second and holds a message for at most 5 round trips or 15 ms. With default
settings and no resident keys, 400,000 txn/s then ran for 20 s without a failure. The pacer is also why
p50 is near 100 ms: a transaction waits for it in both directions of each round trip.

## 3. Resent bulk writes

The first load of 2 billion keys, with 40 workers per loader, failed. The slowest leader refused
writes, the loaders resent megabytes after a backoff meant for small requests, and some blocks starved
for 2 minutes. The backoff now grows with the transaction's size (2bce3ef). With 24 workers per loader
the load took 466 s.

A mistake in the procedure: each generator started `jobqueue` when its own loader ended. The first one
sampled a key that another loader was still due to write, and refused to start. The key was there
afterward. Wait for all loaders.

## 4. The shards beside the metadata group (not fixed)

With 2 billion resident keys, 400,000 txn/s collapsed within 10 s. 300,000, started a few seconds after
that, held for 15 s with a normal p50 and a growing p99, then collapsed too. 200,000 held longer.

During the collapse shards 1, 2 and 3 held the most locks (12,095 on shard 1) and had reached terms 26,
8 and 15, while shard 4 was at term 2. No process used more than 1.1 cores. Placement gives the lowest
shards and the metadata group the same machines: all three replicas of shard 1 were beside a metadata
replica. Shard 1 had also set the pace of the load.

The likely cause, not confirmed by an experiment: those machines answer every client's timestamp
requests and confirmations, reach the packet limit first and lose Raft heartbeats. Transactions that
wait for one slow shard then fill each client's admission limit, so all shards lose their load. Once the
load stopped, 74,000 locks were gone in 10 s.

## 5. Any one slow shard (not fixed)

That explanation was incomplete. 200,000 txn/s ran for 238 s without a failure and then collapsed as
well. Every generator named shard 57, which is not beside the metadata group. It had reached term 18 and
refused a million requests, while shard 58 was at term 2 and had refused none. Why it became slow is
unknown; its log shows nothing. The rate of all 128 shards fell to zero, and the cluster was healthy
again within seconds of the load's end. The zone partition ended the same way.

So the first defect is the spread from one shard to all, whatever slows the one. The scenario `overload`,
with 35 to 73% goodput on one machine, is the cheap place to work on it.

## To try, in this order

1. Fail a transaction at once when its shard is overloaded and the client's admission queue is full, so
   that one slow shard cannot stop the others.
2. Find out why an overloaded leader loses its term, and send Raft heartbeats ahead of queued entries.
3. Keep shard replicas off the metadata group's hosts when there are spare nodes, and shard leaders
   otherwise.
4. Remove round trips, see [commit-path.md](commit-path.md). Only that can approach the p99 target.
