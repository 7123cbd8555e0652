# One load control

[client-window.md](client-window.md) replaces the client's window of this entry, and the rule of both windows.

## Problem

The limits of [overload.md](overload.md) lived in the Go client and read the real clock. The simulator never ran them, and
`Begin` and the gateway bypassed them. Equal generators of an overloaded fleet got 8,000 to 42,000 txn/s. Large
requests took the job queue's p99 to seconds, and 5,000 idle clients did not recover from a rolling restart.

Each figure below is one run on 12 reserved CPUs of a machine whose other 20 were saturated. The same peak varied by a
factor of 1.5 between runs. † marks runs on those other CPUs, which show a collapse but no fine difference.

## First design: the leader's queue delay alone

A loop queues by connection and shard, and reports the delay. One window per shard follows it. Rejected by reasoning:

| option | why not |
| --- | --- |
| refuse at the leader by queue delay | Five shards that each refuse half let 3% of the transactions through, and each refusal costs the others a Raft command. |
| a deadline in each request | The leader's queue is about 10 ms long. Transactions expire in the client, where that is free. |
| hold a slot of each shard | A transaction that waits for a leaderless shard would hold the others' slots. |
| newest first | Snapshots stay fresh, but a closed loop of 8,192 workers starves some until they time out. |

A transaction waits for one shard at most, and before its snapshot where possible. A request stops counting once a later one
or a ping is answered, or readers behind one lock would fill the window. A test found that I had forgotten the ping.

In a model with one bottleneck, this keeps 98% of the capacity or more, and shares it within 30% among 1 to 200 senders that
offer unequal loads. **On real processes it failed**, because most queues were elsewhere:

- One client that shares its CPUs with the nodes is short of CPU itself. The scenario `overload` kept 50 and 61% of its peak.
- 1,000 clients times 16 shards are too many requests even with a limit of 1. They kept 3%†.

## Second design: add a window for the whole client

| attempt | result |
| --- | --- |
| wait at a random full window before the snapshot, while most are full | `overload` 51%. The majority came and went, and each gap let a burst in. Removed. |
| a window for delegated commits, following the delegate's wait | 1,000 clients: 3%†. Removed. |
| a limit on reads and commits in flight while most transactions are slow | one client at twice the peak of `jobqueue`: 71%† became 95%†; 1,000 clients: 13%† and 1%† |

The last resembles the old admission limit, but runs on the loop, and its floor is no constant. A floor of 1,024 per client
is no limit for 1,000 clients, and without a floor a slow disk would throttle one client to nothing. A client knows its share of
the load from the gaps between its timestamps, so it takes that share of 512 per node.

I had assumed that the remaining collapse came from the limit. Counting requests by type showed otherwise†:

| change, on top of the previous row | pings per second | goodput of 1,000 clients at twice the peak |
| --- | ---: | ---: |
| none: each client suspects each leader after 100 ms | 56,000-110,000 | 1% |
| one round of pings per 8 calls; a batch of timestamps no longer ends delegation | 17,000-24,000 at first | 6% |
| count a long gap between timestamps in full (and 3 server CPUs instead of 2) | 17,000-21,000 | 17% |
| suspect after 4 average latencies; keep the limit for a second after the last wait; round it down | 200-1,800 | 87% |

The parts of the last row were not measured separately. On reserved CPUs with a higher peak, that build kept only 45%. After light
clients began to forward all requests through one node ([many-clients.md](many-clients.md)), it kept 25,200 txn/s† against 18,600† with 1,024 workers.
One client kept 89% of 40,500 txn/s, where the previous release kept 78% of 57,500. All of these have a timeout of 2 s and up to 100,000 callers.

The final build, on reserved CPUs, **misses the target of 90%**: one client kept 84% of 36,200 txn/s, and 1,000 clients 50% of 14,000.
In `overload` with `--clients`, 16 clients kept 98% and differed by a factor of 1.8. 1,000 kept 68% over 5 s and 97% over 15 s, but
**differed by factors of 18 and 11**. An untested guess: each client derives its slow latency from its own lowest one.

After `kill -9` of the oracle's leader at 30,000 txn/s on 3 nodes, p99 was back in 0.75 and 0.25 s, without a failure.

## A client that lacks CPU

`overload` offers three times the peak from a process that shares the nodes' CPUs and records a history.

| change, on top of the previous row | % of the peak |
| --- | ---: |
| the previous release | 75, 93† |
| the client's window, with a refusal that does not visit the loop | 66, 63† |
| start refusing once the backlog equals half of the timeout at the recent peak rate | 50, 58 |
| grow by 1/16 per round, and only below half of the slow latency; call it an outage only if no work ends | 75 |

A trace of the limit showed two losses. A healthy client has no limit, so that a failed shard blocks nothing else, and the first
0.3 s lets in enough transactions to cause a second of conflicts and reruns. Later the limit overshot tenfold, the reruns then left
no room for new transactions, and the lack of starts was taken for an outage. The last row addresses only the second loss.

## Idle clients

5,000 clients poll once a second, on 4 CPUs with 3 nodes (`polled-restart`). It collapsed before any restart.

| change | result |
| --- | --- |
| none | at most 2,200 polls per second. The check for stalled connections woke 15,000 goroutines ten times a second. |
| arm that check with the first unanswered write | about 150 per second. A router with a pending call ticks 67 times a second and pings, and a slow node gets probe dials. |
| tick no more often than the client calls, and probe rarely used connections later; connect over 6 s instead of 4 | no failure; the full rate 0.5 s after each of three restarts; p99 250 ms |
| the final build, with forwarding and the budget by call rate | **8,077 failed polls; the full rate after 5.75 s**, for an unknown reason. A second run: no failure, and 0.75 s. |

A fixed, longer delay between pings failed the router's test of a lone call. The price of the budget is that an almost idle
client needs up to a second to find a new leader.

## Large neighbours

Fair queueing cannot protect small transactions from a large one that has started, because they share the log, the disk and the
Raft connections. So a node spaces large requests, at a rate that falls as its small requests become frequent. Without small
requests there is no limit. The rate never lets a request wait for more than 3 s, or a closed loop of 1,000 readers would only time out.
`BLOCKED` would resend megabytes twice a second, so a held request is answered with `QUEUED`.

`jobqueue` at 10,000 txn/s on 6 nodes, with no failure in any run. The disk was shared, which disturbed some baselines.

| neighbour | p99 before and beside it, ms | its MiB/s |
| --- | --- | ---: |
| 16 writers of 1 MiB | 19, 26; 50, 60; 391, 35 | 54-57 |
| 8 writers of 10 MiB | 15, 23; 105, 142 | 52-53 |
| 1,000 readers of 1 MiB, a read byte costing 1/8 of a written one | 15, 48 | 429 |
| the same at 1/3 (chosen) | 20, 34 | 312 |

The rate's two constants are estimates that give 10 MiB/s per node at 10,000 small requests per second. No other values were tried.
The readers are now at the rate that the 3 s force, so a higher cost would not slow them further.

## Predicted overloads, removed

The rule that refuses once the backlog equals half of the timeout at the recent peak rate gained nothing in the table above. On a
fleet at half of its capacity, it refused 10,689 transactions in the first seconds of one generator, which had no peak rate yet.

## Two feedback loops that starved one client

At 800,000 txn/s offered to a fleet, single generators got 6 to 200 of their 33,000 txn/s for 5 to 10 s, even after the others had
finished. At 400,000, one generator fell 3.6 s behind once. Both the client's limit and its choice to delegate followed its
share of the timestamps. We had written that this share "does not change under overload". It does: it is a result of both decisions.

| change | 800,000 offered, 25 to 30 s, one run each |
| --- | --- |
| none (with predicted overloads) | 643,000 txn/s, 7.6 million failed, warm-up included |
| no prediction; the limit covers the peak arrival rate times the slow latency | 647,000 txn/s, 2.5 million failed; a generator still had 6 txn/s |
| a client with 1,024 transactions in progress does not delegate | see [fleet-tail.md](fleet-tail.md) |
