# Overload: keeping goodput, and keeping one slow shard from stopping the rest

The client limits and the backlog described here were replaced: see [load-control.md](load-control.md).

## Problem

Two symptoms turned out to share their causes. The scenario `overload` kept 35 to 73% of its peak, against
a target of 80%. And on the fleet, one slow shard took the rate of all 128 to zero until the load stopped
([fleet.md](fleet.md)).

A test bed of 27 nodes on 9 machines with 140 million keys showed it too. It holds 28,000 `jobqueue`
txn/s. Offered 150,000, it fell from 80,000 to under 10,000 within 15 s, and two shards changed
leaders. Profiles of all 27 nodes had no single hot spot. There was simply too much work in flight.

## The first admission limit

At 3 times the peak, every transaction started, all queued in the client's event loop, and most timed
out half done. The shards' own bounds did not prevent it. So `Update` and `View` got an adaptive limit. A
fixed one would let transactions that wait for an unreachable shard block the others. Three nodes and the
client shared 16 CPUs:

| client | generator's bound on goroutines | goodput, % of peak |
| --- | ---: | --- |
| no admission | 100,000 | 11, 18, 18 |
| limit of at least 256 | 100,000 | 65, 75, 69 |
| limit of at least 1,024 | 100,000 | 45, 71, 84 |
| the same | 500,000 | 13, 10, 11 |
| and refusal on arrival if the wait would exceed half of the deadline | 500,000 | 70, 49, 83 |

That limit had a flaw that no run of `overload` showed. It grew by a quarter every 50 ms unless most
*completed* transactions were slow. In a stall nothing completes, so it grew 87-fold in a second and let
the whole backlog loose on the recovering shard.

## Changes in the client

| change | why |
| --- | --- |
| The limit grows by one for every two fast completions, and linearly without any. | A stall no longer opens it. Transactions that are blocked in their own code still stop no others. |
| The router calls a shard congested if its latest answer was slow or it is silent. A transaction that needs it fails before it locks anything, and moves to a limit of that shard. | The other shards keep their slots, and the slow one gets a bounded load. |
| The wait is predicted from the recent peak rate. | The current rate is 0 during a failover, which made the loss of the oracle refuse 408 transactions. |
| While refusals last, a caller waits for 1/32 of its deadline instead of half. | 50,000 parked goroutines cost a fifth of the client's CPU in stack scans alone. |
| A refusal takes no lock, and nothing allocates under the lock. | A holder that was drafted by the garbage collector stalled all callers: 147,000 goroutines existed with 29,000 admitted or queued. |

`overload` on 8 CPUs beside other work, as goodput in % of the peak. Each row includes those above it:

| client | seeds 1 to 3 |
| --- | --- |
| before | 46 (one run) |
| bounded growth and limits per shard | 48, 57, 64 |
| short queue, lock-free refusal, rate measured over real time | 91, 78, 69 |
| the short queue lasts for 500 ms after the last refusals | 103, 94, 86 |
| 20 instead of 50 ms as the base of a slow latency (dropped) | 85, 54, 108 |

With all the changes of this file, seeds 701 to 720 kept 58 to 104% of the peak, with a median of 83%. Seven
were below 80%. The generator shares the 8 CPUs with the nodes, and preparing the refused transactions took
about a fifth of its time. See [the generator's share](#the-generators-share).

On the test bed, the second row alone ended the collapse: 41,000 txn/s for the whole run, and no election.

Options that were only reasoned about:

- **A window of requests per shard in the router.** A transaction would wait once per step, with an old
  snapshot and with locks on other shards. A prewrite that waits for a lock also holds its slot, so two
  windows can deadlock.
- **Shedding by queueing delay in the leader.** A refused prewrite costs the same shard a `Finalize`
  through Raft, and the other participants a prewrite and a `Finalize` each.

Three corrections came from the fleet:

- With the same latency threshold as the router, a shard's limit stayed at 16 to 30 while thousands
  queued. New transactions filled the shard up to that threshold, so every queued one looked slow. A shard's
  limit now tolerates three times as much.
- After an election, 24 clients each raised their limit from 31 to 1,113 within 2 s. Fast growth now ends
  at 12 times the minimum, and the limit falls in proportion to the slow samples.
- A transaction that timed out freed its slot and gave no sample, although its requests were still
  queued at the leader. It now counts as slow.

## Changes in the nodes

Counting the requests of a congested leader by type showed that its load *rose* with its delay:

| per second | healthy leader | congested leader |
| --- | ---: | ---: |
| prewrites | 5,500 to 7,400 | 3,000 to 9,000 |
| heartbeats | 3,600 | 10,000 to 177,000 |
| pings | 2 to 20 | 600 to 7,000 |
| TCP segments of the machine | 31,000 | up to 63,000 |

- **Heartbeats** are now one request per shard and tick.
- **Pings** came from all 200 routers of the fleet, each in its own packet. During the first 600 ms of a
  leader's silence, when no successor can exist, a router now pings every 75 to 150 ms. Slow pings for the
  whole search failed the router's failover test.
- **A batch serves at most 512 calls.** Before, a loop took everything that had arrived. Batches reached
  seconds, the followers heard no heartbeat, and the next leader inherited the backlog. My first version
  served calls beyond a backlog of 65,536 regardless, and that kept the defect: batches of 3.2 s and then
  11.3 s. Such calls now get `UNAVAILABLE`. `OVERLOADED` would be wrong, because a quick answer tells the
  router that the leader is fast and that its earlier requests are lost. No loop stalled for 300 ms afterward.
- **The sweep** of locks slows down with their number. It took up to 13% of a congested loop.
- **Stalls are logged** with their cause. Without that, the first collapse had left nothing to go on.

## Moving a leadership off a slow machine

The mechanism of [slow-nodes.md](slow-nodes.md) has since replaced this one.

Shard 122's preferred machine was about 1.6 times slower than the median. It lost its leadership, got it back
2 s later and lost it again, 33 terms in all. A loop with a lasting backlog now transfers the leadership
to a node that should lead nothing, and declines it for a minute.

The first version acted after 1.5 s and cascaded: 65 transfers in 150 s, many of them by a leader that
was 2 s old and still working off what it had inherited. It now acts after 3 s, and only 10 s into a term.
The weakness that remains is that a node does not know its machine's other nodes, so the successor's
machine then leads two shards. The gain of this change was not measured by itself.

## The generator's share

I expected the missing goodput in the client: a limit that grows too far, or needless moves to the shards'
queues. Most of it was the scenario's own generator. All runs had 8 CPUs of a busy machine.

A profile of the overload phase had 22.9 CPU seconds in the runner, of which 10.6 were generator code outside
`Update`. It formatted six keys for each offered transaction (2.8 s), and derived a context from the run's
(4.8 s with the cancellation and the assists of the garbage collector). The closed loop that measures the peak
pays that once per commit, and the overload three times or more. To isolate it, I made `Run` refuse every call
on its first lines during the overload:

| generator | CPUs used with no transaction running | offered per second | goodput with the real client, % of peak |
| --- | --- | --- | --- |
| before | 1.8-2.2 | 73,000 and 78,000 | 78, 81, 78, 86 |
| keys formatted in the attempt, contexts without a cancellable parent | 1.0-1.4 | 64,000 and 87,000 | 99, 91, 89, 97 |
| also reused goroutines, and one context per millisecond (dropped) | 0.7-1.1 | 96,000 | 85, 92, 84, 92 |

The first two rows ran alternately, and the third later. The peak uses about 7 CPUs, with the generator's
share for one third of these transactions. So the old generator took about a fifth of them in addition, and
a client with free refusals would have kept about 80%. The two changes of the second row were not measured
separately. The third gained nothing, perhaps because the waits then contend for one `Done` channel. A
goroutine and a timer per call are also what a real server pays, so they stay.

With the second row and an unchanged client, seeds 701 to 720 kept 80.1 to 111% of the peak, with a median of
89%. The lowest were 80.1, 82.1 and 83.4%. The p99 was back within 0.5 s, and a node used 464 MiB at most.

**The margin is within the noise.** The peak was 15,000 to 42,000 txn/s in those runs. As a control I replaced
the overload with a second closed loop, which "kept" 103, 97, 86 and 105%. So on a busy machine some run will
fall below 80%. I did not add a second measurement of the peak after the overload, because lasting damage
would lower it and make the check weaker.

No change of the client was worth keeping:

| client | goodput, % of peak | comparison | result |
| --- | --- | --- | --- |
| limit fixed at 1,024, old generator | 78 | 52 | one profiled baseline, whose repeats gave 78 to 86 |
| limit fixed at 1,024, new generator | 88 | 103 | one run each; a node spends 120-138 µs per commit instead of 107-139 |
| the limit falls at half of the slow latency | 78-103, mean 91 | 82-94, mean 89 | 1,700 retries per second instead of 3,700, but smaller batches |
| the oracle's latency is added to a shard's threshold | 79-99, mean 89 | the same | no gain |
| latency never makes a shard congested | 82-112, mean 97 | the same | noise, see below |
| the short queue from the first call | 88-104, mean 96 | 89-99, mean 94 | the first second has 26,000 commits instead of 22,000, but bursts would be refused |

The row without congestion led by 6 to 9 points in three series, and I believed it. Then I switched variants
every 1.35 s within one overload, in random order, for 24 samples each. It gave 30,700 txn/s against 31,000.
A threshold that rises with the average latency of all shards gave 29,300, and 28,700 with an earlier fall of
the limit. Single seconds ranged from 13,000 to 43,000. Only about 500 attempts per second meet a congested
shard. The other 3,900 retries grow with the limit, which settles at 2,500 to 5,000.

## The demo's bound

`primakv demo` keeps at most 1,000 transactions in flight, which once avoided thousands of refusals. I tried
the default of 8,192, with 64 busy loops on 8 CPUs and a pause of 0.6 s. Three alternating runs had 0, 47 and 0
failures, the first of them a timeout, and none with the bound. Three earlier ones showed 0, 35 and 5 in their
last progress line, against none. The bound stays. With a pause of 2 s, both versions had failures.

## Later runs

Seeds 801 to 820 ran beside the simulator on 16 other CPUs and kept 72 to 130% of the peak, with a median of 91%
and one seed below 80%. Seeds 1001 to 1020 ran alone and kept 79.7 to 98%, with a median of 92% and again one seed below.
