# Pings that sustain an overload

**Problem.** `chaos --scenario polled-restart --nodes 3 --shards 8` on 4 CPUs once had 8,077 failed polls and needed 5.75 s to return to the
full rate, against a target of 3 s ([load-control.md](load-control.md)).

## Cause

fe57aa4 passed five runs on 4 CPUs and two on 3. The 5,000 clients, the background load of 10,000 txn/s and the nodes already use about 3.6 of 4 CPUs,
so we presume that the host withheld some in the failed run. Two runs on 2 CPUs had similar figures: 8,336 and 4,629 failed polls.

The collapse begins while the clients connect, before any restart. About 2,000 of them failed to open, because a request for the cluster map was dropped after 1 s.
Accepting the late response made it worse, since those clients then took part. Counters showed 10,000 pings per second beside 2,000 answered requests:

- A client suspected a leader after at most 800 ms. Its budget had a floor of 4 rounds per second, although it makes 2 calls.
- After 1 s it declared its delegate unreachable, cancelled the call and repeated it on another shard, which discarded any slower response.

## Options

On 2 CPUs, with late maps accepted. Each cell lists its runs.

| variant | failed polls | time to the full rate, s |
| --- | --- | --- |
| unchanged | 32,895; 14,033; 21,721; 27,646 | 9.5; 3.25; 7.75; 9.75 |
| suspect after 8 ticks, within the same cap | 39,790; 25,658 | 15.25; 7.5 |
| start the average latency at that of the first map | 25,951; 32,943 | 10; 13.25 |
| both of these | 41,722; 17,501 | 14.75; 4.75 |
| A: a node sends its empty frame at the second tick, not the first | 22,449; 9,320 | 8.25; 1.5 |
| B: scale the delays by the base latency | 2,609; 4,136 | 0.5; 0.75 |
| **A and B** | 3,122; 8,552; 5,764; 1,892 | 1.25; 3.0; 0.5; 1.25 |

The base latency falls to any lower sample at once, and rises halfway to a higher one. A lock or one slow node therefore leaves it low, unlike the average, and it
can scale the suspicion, the rounds of pings and the change of the delegate. With it, pings stayed at or below 1,000 per second. A showed no gain here. It stays because
each tick otherwise sends a packet for every lone request in progress.

## Result

Five runs each on 4 CPUs. No poll or transaction failed. The new build also has other changes, such as a new client window.

| build | time to the full rate, s | p99 of polls, ms | p99 of the background load, s |
| --- | --- | --- | --- |
| fe57aa4 | 0.25; 0.25; 0.5; 0.25; 0.25 | 58; 210; 134; 71; 137 | 3.6; 3.3; 3.9; 2.0; 4.2 |
| new | 0.25; 0.5; 0; 0.25; 0.25 | 16; 154; 18; 86; 73 | 1.0; 0.3; 0.4; 0.4; 1.2 |

**Costs.** During such an overload, or after slow responses from its only node, a client needs up to 4 s to suspect a leader that hangs. 2 CPUs remain too few:
polls and the background load still fail there, and up to 2 clients per run failed to open.
