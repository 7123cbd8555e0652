# Many lightly loaded clients

**Problem.** A hosted service has hundreds of processes, each too slow to fill a batch. Each connected to every leader and asked the
oracle for every transaction, so each of a transaction's dozen requests was its own packet. The target was 20,000 txn/s on 12 nodes
from 1,000 clients, at twice one client's p99 and 1.5 times its server CPU.

The fleet's results are in [fleet-tail.md](fleet-tail.md).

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
- A delegate reaches its own shards through a loopback connection, and a transaction's timestamp and first read are two exchanges. Neither was optimized.

## Measurements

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
