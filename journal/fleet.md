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

## 4. The shards beside the metadata group (a wrong guess)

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

## 5. Any one slow shard

That explanation was incomplete. 200,000 txn/s ran for 238 s without a failure and then collapsed as
well. Every generator named shard 57, which is not beside the metadata group. It had reached term 18 and
refused a million requests, while shard 58 was at term 2 and had refused none. Why it became slow is
unknown; its log shows nothing. The rate of all 128 shards fell to zero, and the cluster was healthy
again within seconds of the load's end. The zone partition ended the same way.

So the first defect is the spread from one shard to all, whatever slows the one. The scenario `overload`,
with 35 to 73% goodput on one machine, is the cheap place to work on it.

The cure was in the client and in the leader's loop; [overload.md](overload.md) has it. The metadata group's
hosts were a wrong guess: on a second fleet, with the same layout and generators of 6 cores, the slow shards
were 45 and 122. They had no more commands than the median. Their machines were slower.

The steps below are from that fleet, at 400,000 txn/s over 2 billion keys. Each is one run after a restart
of all nodes, and each includes the previous ones, so small differences mean nothing.

| build | txn/s, from one generator's log | congested shards |
| --- | --- | --- |
| limits per shard, slices of 512 calls | about 270,000, swinging from 6,000 to 500,000 | one or two, with elections |
| batched heartbeats, fewer pings | about 300,000 | 4 to 8 at a time |
| a higher threshold for shard limits, and fixed pacing of Raft entries (12 ms, not kept) | about 350,000 | 3 to 7 |
| reads outside the loop, without that pacing, with the work of [cache-misses.md](cache-misses.md) | about 390,000 for 40 s | 1 to 6 |
| paced Raft connections, for 300 s | 261,926 (all generators), falling | 122 alone, with loop stalls of 11 s |
| bounded backlog, compactions at a lower priority, transfers of leadership | 383,696 (all generators) | 65 transfers in 150 s |
| slower transfers, a longer warm-up, 21 generators | 394,994 (all generators) | 16 transfers in 5 minutes |

## 6. Cold reads on the event loop

A leader with a backlog used only 0.39 of a core for its loop. Timing the requests by type showed 200 to
400 ms per second in reads, of which one in ten needs a resident key from the disk. Such a read now runs once
outside the loop, only to warm Pebble's cache, and then again on the loop. The second lookup costs CPU, but
nothing that the first returns is used, so no checkpoint or write can race with it.

## 7. Packets and syncs again

A typical machine used 2.2 of 3 cores: 1.2 for the nodes, 0.7 for the tunnel and 0.25 for the disk's kernel
threads. It exchanged 5,400 packets per second with clients and 2,700 for Raft, half of the latter bare
acknowledgements. Raft connections had been exempt from the pacer. Without the exemption, and with a target of
1,800 instead of 2,500 writes per second, the median of 10 machines fell from 1.9 to 1.5 cores. The rates of the
two samples were not equal (about 390,000 and 500,000, while a backlog drained). The price is a p50 of 135
instead of 112 ms.

Compactions took a third of a congested node's CPU, so they now run at niceness 8. That change was not
measured by itself.

## 8. Cold processes

I restarted the nodes for every experiment, and so measured mostly their worst minutes. These machines return
free memory to their host, and touching it again costs 16 to 40 µs per page against 3. One run that I
stopped as a failure was draining its backlog at over 500,000 txn/s by then, and the run of 383,696 was
steady from its fourth minute.

Once, a machine was lost just as all nodes restarted. Its three shards waited, as designed, until its
replacement started with an empty disk, and were then rebuilt under load.

## 9. The generators (not fixed)

With the servers steady, 3 of 24 generators stayed at 12,500 to 13,400 of their 16,667 txn/s, with CPU to
spare. Without those, 3 of the other 21 fell behind. Their packet rates were not measured. A client writes to
128 leaders every 15 ms and hears from each as often, which with acknowledgements is near a machine's limit.

That is also why the p99 target of 54 ms is out of reach with direct connections. At 25,000 packets per second,
128 connections in two directions allow one write per 10 ms, however many generators share the load. Five round
trips then add at least 50 ms to the 33 ms of an idle fleet.

## To try

1. Let the pacer lengthen its linger when the round trip rises, so that a slow client keeps its rate.
2. Relay requests through about 12 nodes per client. The linger could fall to 1.5 ms, for one more hop. By the
   same arithmetic p99 would still be above 60 ms.
3. Use one connection for both directions between two nodes, which saves the bare acknowledgements.
4. Swap leaderships between machines instead of adding one.
