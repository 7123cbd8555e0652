# Many lightly loaded clients

**Problem.** A hosted service has hundreds of processes, each too slow to fill a batch. Each connected to every leader and asked the
oracle for every transaction, so each of a transaction's dozen requests was its own packet. The target was 20,000 txn/s on 12 nodes
from 1,000 clients, at twice one client's p99 and 1.5 times its server CPU.

The fleet's results are in [fleet-tail.md](fleet-tail.md), and the rolling restart under 5,000 clients in [ping-storms.md](ping-storms.md).

## Designs

An exchange is a request and its response between a client and a node. These counts are computed for the mix of `jobqueue`.

| design | exchanges per transaction | connections per client | round trips of a commit without reads |
| --- | --- | --- | --- |
| A: direct | about 12 | every node | 4 |
| B: one node forwards each request | about 4, if it answers a frame's requests together | 1 | 6 |
| C: the primary's leader runs the commit, a shard's leader relays timestamps, reads are direct | 2 | every node | 4 |
| D: one node forwards reads and timestamps, and runs the commit | 2 | 1 | 5 |

B was not built: at 200,000 txn/s on 48 nodes, its client traffic alone would be about 29,000 packets per second on each node, which
is near a machine's limit. D still uses it for `Prepare` and for the holder of a turn.

C was built first (commit 62e4e43). It needs no choice of a node, adds no round trip to a commit, and makes a transaction depend on no
further node. **The wrong guess was that connections cost nothing.** On 48 nodes, 200,000 txn/s from 16 machines with 63 clients each
fell to 12,000 within 6 s and stayed there, with the nodes at 83 of 384 cores. Each machine opened 3,000 connections, which took 6 s. On a
connection that is used four times a second, no two requests share a packet, each response gets a bare TCP acknowledgement, and
lingering cannot lower the packet rate.

D replaced it (commit 6ae7206). The delegate is the leader of a random shard. It therefore needs no failure detector of its own: the
router follows that leadership, which already leaves a node that is dead, slow, isolated or stopping. The only addition is a move to the
next shard after a second without a leader. The simulator's latency tests run a delegating client beside a direct one.

## Choosing the path

| signal | result |
| --- | --- |
| requests in flight | rises with the latency, so an overload would move all clients to the expensive path |
| transactions per second | needs a constant, and makes a lone client delegate, which gains nothing |
| the client's share of the oracle's timestamps | chosen: a node batches better if the share is below its own, and an overload changes no share |

The first version capped each gap between two timestamps, to ignore the ranges that the oracle skips, and remembered 8 of them. After a
stall, a client takes many consecutive timestamps at once, so it would go direct at the worst moment. Gaps now count nearly in full, the
history is 4,096 timestamps, and skipped ranges are recognized by their size.

## Bugs on the way

- The simulator failed on at least 6 of its first 55 seeds: a delegated commit without a snapshot returned `ErrTxnTooOld`, which the direct path makes retryable.
- With a blocked link between two nodes, p99 rose from 39 to 842 ms in the simulator. The delegate's router now uses relays, like the node's others.
- A restore's client could count as lightly loaded, and its delegate was then refused timestamps. Restores and backups stay direct.

## Costs

- A commit whose context ends is always `ErrOutcomeUnknown`. The direct path reports an abort if it has not sent `Commit`.
- The coordinator's CPU time moves to the nodes, and their traffic becomes all-to-all: 48 senders batch worse than 16 busy clients.
- A client that becomes busy delegates for up to 4,096 further transactions.
- A new client is direct for its first timestamps, and keeps those connections: 8.3 per client on 12 nodes.

## First measurements

All are `jobqueue` in open loop on 12 nodes and 32 shards on one machine, whose host other work kept busy unless stated. A node lingers only when CPU
is short, so it uses most of its CPUs at any of these rates, and the cost of more packets appears as latency.
`benchmarks/many-clients.sh` repeats them.

| CPUs of nodes and clients | offered | clients, design | txn/s | p50, p99 in ms | server µs |
| --- | --- | --- | --- | --- | --- |
| 12, 16 | 20,000 | 1 | 20,011; 20,004; 19,994 | 17, 34; 13, 27; 15, 32 | 454; 499; 481 |
| | | 1,000, A | 10,049; 17,461; 19,678 | 3,326, 4,555; 2,040, 2,589; 967, 1,450 | 931; 611; 534 |
| | | 1,000, C | 17,735; 19,980; 1,931 | 3,244, 4,080; 58, 254; 3,129, 7,569 | 588; 511; 3,040 |
| 12, 16, on a quiet host, with the client's window and ping budget | 20,000 | 1 | 20,004; 19,995; 19,985 | 12, 26; 12, 25; 11, 23 | 495; 495; 492 |
| | | 1,000, C | 20,095; 19,981; 20,001 | 40, 145; 44, 143; 37, 110 | 524; 530; 523 |
| | | 1,000, D | 20,005; 20,005; 19,945 | 50, 127; 48, 123; 48, 126 | 537; 535; 537 |
| 8, 4 | 20,000 | 1 | 19,989 | 30, 82 | 339 |
| | | 1,000, D | 18,550, with 446 failures | 1,794, 2,458 | 373 |
| 9, 3 | 10,000 | 1 | 9,994 | 13, 27 | 778 |
| | | 1,000, D | 10,010 | 68, 320 | 746 |
| 7, 5 | 6,000 | 1 | 6,006 | 13, 37 | 975 |
| | | 1,000, C | 5,991 | 41, 119 | 925 |
| | | 1,000, D | 5,985 | 45, 124 | 935 |

**The CPU target is met, at 1.09 times, and the latency target is missed, at 5 times.** The first says little, because one client
already uses 9.9 of the 12 CPUs, and 1,000 use 10.7. On one machine D is no faster than C: it serves networks that limit a machine's packet
rate. No run had enough CPUs to show the latency without that shortage.

In the first and third run of C's first row, the host withheld 121 and 300 CPU seconds. At 6,000 txn/s, the nodes made 70,000, 95,000 and 107,000 write
calls per second for one client, C and D, and the clients 37,000, 16,000 and 16,000. System calls were 41% of the nodes' profile with D.

With 3 CPUs for 1,000 clients that all started at once, A and C completed under 5 txn/s: dials, pings and timers filled those CPUs. `bench`
now brings its clients into use during the warm-up.

## Where the time goes

fe57aa4 with a temporary histogram at each hop. The nodes had 12 CPUs and the generator 8, while other work kept the rest of the machine
busy. One run alternated every 3 s between one client and 1,000, with the client window off. Cells are the first period of each, with p50 and p99 in ms.

| | one client | 1,000 clients |
| --- | --- | --- |
| transaction | 11.8, 28 | 50, 135 |
| its start, after the scheduled time | 0.04, 0.7 | 0.02, **39** |
| from a client's write to the node's read | 0.18, 3.4 | 0.46, 11.8 |
| from a node's write to its peer's read | 0.17, 3.2 | 0.55, **13.3** |
| from a node's write to the client's read | 0.05, 0.6 | 0.07, 15 |
| wait for a write, linger included: on a client; between nodes | 0.05, 0.5; 0.04, 1.7 | 0.00, 0.0; 0.14, 8.1 |
| sync | 0.49, 2.6 | 0.59, 10.4 |
| at the coordinator: timestamp; read; prewrite | 1.9, 7.1; 0.8, 5.6; 4.3, 11.8 | 8.1, 30; 3.8, 22; 15, 50 |
| nodes' writes per second: to nodes; to clients | 60,000; 23,000 | 130,000; 53,000 |
| nodes' CPUs in use; idle; threads that wait for one | 9.8; 2.6; 16.6 | 10.3; 2.0; 19.1 |

There are three causes.

1. **A message waits for its receiver's thread to run.** Every CPU was idle for a fifth of the time while 19 threads were runnable. With each node
   pinned to one CPU, 0.5 CPUs were idle, and 53, 135 ms became 23, 72. We did not establish why this kernel places threads so.
2. **Delegates make the traffic all-to-all, in four streams per pair of nodes**: requests and responses, in each direction. The loops need only 3.5 CPUs with either
   number of clients. Batches shrink until packets, syncs and wake-ups fill the other CPUs, so more streams mean a higher latency.
3. **The generator's garbage collector stalls all its clients together.** It scanned 29,000 goroutines, three per connection.

Wrong guesses: the client window (p99 390 ms with it and 366 without, in one slow run), the linger of clients (they never linger at this
rate), and a linger that feeds on itself (without any, latency was higher). The same settings had a p99 between 112 and 366 ms
within three minutes, so the apparent regression from 125 to 211 ms is within this machine's variation. It was not bisected.

## Changes that stayed

Cells are p50 and p99 in ms, of periods of 2 s. Equal settings in one run differ by up to 30%. The last two rows compare separate runs.

| change | without | with |
| --- | --- | --- |
| a pair of nodes shares one connection | 82, 304; 72, 237 | 56, 153; 68, 163 |
| the same, pinned | 23, 93; 18, 60 | 14, 50; 14, 56 |
| a delegate calls its own shards in memory, pinned | 28, 163; 217,000 writes per second between nodes | 23, 93; 189,000 |
| the same, not pinned | 72, 209; 100,000 | 82, 304; 88,000 |
| an early read's response waits for its timestamp's, pinned | 15, 47; 17, 64; 49,000 writes per second to clients | 17, 47; 21, 53; 23, 68; 39,000 |
| a connection without TLS keeps one goroutine instead of three | 950 MB for 5,000 clients; start p99 39 to 60 | 690 MB; 27 to 34 |
| the generator collects less often (`GOGC=1000` here; `bench` adds 2 MiB of ballast per client) | start p99 27 to 34 | about 1 between collections |

The calls in memory and the held response save packets, but showed no gain in latency on this machine, and the latter may cost some. They stay because packets limit
the fleet, where they were not measured separately. The ballast changes the measurement and not the product: separate processes would not stall together.

**Sharing.** Returning responses on the responder's own connection would need no tie-break, but leaves two one-way TCP streams, each with bare
acknowledgements, and was not built. Sharing at all times would need a check for discarded data in both directions, and a similar change
[gained nothing for Raft alone](batching-on-demand.md). A connection is therefore shared only while requests arrive on it. With sharing forced on for
all traffic, `random`, `kill`, `leader-link` and both scenarios with discarded connections had no violation. The simulator does not run the transport.
The end of a shared connection first counted as its peer's failure, which starts elections. Without that, `all-discarded-connections` had 2, 10, 10 and 4 elections
with forced sharing and 37 to 44 by default, on a busy machine and not in alternation. Before, it had 0, 0, 2 and 22, so these runs show no effect of that change.

With TLS, a goroutine per write cost the nodes 372, 375 and 371 µs per transaction against 358, 365 and 370, so those connections keep their writer.

## What did not help

| attempt | reference | result |
| --- | --- | --- |
| no linger; a fixed one of 1, 2 or 4 ms between nodes | 93, 237 | 135, 366; 82, 196; 87, 209; 112, 304 |
| a linger of 0.5 or 4 queueing delays instead of 1.5 | 60, 163; 50, 119 | 47, 127; 56, 127 |
| a node's loop yields before each batch | 87, 222; 47, 112 | 72, 196; 60, 163 |
| `GOMAXPROCS` 1 instead of 2; 3 | 53, 135; 60, 163 | 68, 163; 82, 196 |
| time slices of 100 µs; `SCHED_BATCH`; a timer slack of 1 ms | 47, 135 | 64, 184; 64, 153; 60, 127 |
| the same, pinned; not repeated, and the reference directly followed the pinning | 30, 87 | 21, 68; 13, 41; 14, 50 |
| delegates drawn by node instead of by shard, pinned | 21, 53; 23, 68 | 18, 56; 19, 68 |
| 8 timestamp requests in flight instead of 2; 1; both pinned | the same | 17, 60; 18, 60 and 15, 47; 18, 56 |

## Result

`benchmarks/many-clients.sh 1 1000`, in three alternating rounds. The new build also has other changes, such as early reads and a new client window.

| `PIN_NODES` | clients | build | p50, p99 in ms | server µs |
| --- | --- | --- | --- | --- |
| unset | 1 | new | 9, 18; 10, 21; 13, 25 | 489; 501; 508 |
| unset | 1,000 | fe57aa4 | 49, 155; 57, 165; 84, 214 | 509; 516; 503 |
| unset | 1,000 | new | 25, 81; 50, 158; 47, 141 | 506; 501; 517 |
| 1 | 1 | new | 8, 19; 8, 20; 9, 20 | 511; 500; 514 |
| 1 | 1,000 | fe57aa4 | 25, 99; 26, 101; 27, 100 | 574; 575; 574 |
| 1 | 1,000 | new | 20, 84; 16, 72; 16, 57 | 574; 572; 572 |

**The latency target is still missed.** The nodes have no CPU to spare at this rate: pinned, they use 11.4 of 12.

## The peak on 3 nodes

With 4,096 workers, 1,000 clients reach 44,000 to 52,000 txn/s, and one client 88,000 to 101,000. The generator then uses 7.6 of its 8 CPUs and the nodes
10.9 of 12: 150 and 215 µs per transaction, against 62 and 102. Each transaction costs both sides about two reads and two writes, and the node its coordinator.
**Nothing raised that rate:**

| attempt | txn/s, in thousands | reference |
| --- | --- | --- |
| shared connections and calls in memory | 43.9, 48.7 | 47.0, 51.5 |
| a linger of 20 ms on client connections, which halves their packets | 47.5, 49.1 | 48.9, 49.4 |
| router ticks at least 100 ms apart | 47.8, 45.5 | the same |
| a client's loop runs on the caller's goroutine | 47.7, 42.4 | the same |
| a delegate on each leader's loop; two delegates. The single one was 80% busy. | 40.8, 47.5; 46.7, 50.3 | 46.8, 49.6 |

Both sides were saturated, so a gain on one alone may have been hidden. Decoding the inner request is 1.8% of the nodes' CPU time, so the envelope stays.
