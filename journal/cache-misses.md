# CPU per transaction: allocations and cache misses

## Problem

`claim` uniform reached 56,000 txn/s on 9 of 12 server CPUs and 3 of 4 client CPUs, and its rate swung
by 20% between 2-second intervals. The guesses were checkpoints, flushes and page faults.

## Method

The host's speed drifts by more than most changes gain: the same client code cost 35 to 54 µs per
transaction within one minute. Runs in turn cannot resolve 5%, so two other methods were used.

- **Interleaved.** A temporary build switched each setting in all processes every 120 ms, by the clock
  and in random order, and counted each interval's transactions after its first 30 ms. Three settings in 40 s
  give a standard error of 1%. `claim` uniform, 896 workers, servers on 12 CPUs and the client on 4.
- **Simultaneous.** For what cannot be switched, two clusters ran at once on 6 + 2 CPUs each, with 512
  workers for 6 s, and exchanged their CPUs each round.

## What limits the rate

Interleaved, with a standard error of 2%:

| injected | rate |
| --- | ---: |
| 10 µs of CPU per transaction in the client | -9% |
| 20 µs per transaction on the leaders | -15% |
| 20 µs per transaction on the followers | -16% |
| no `fdatasync` | +9% |

So CPU time matters on both sides although a quarter of it is idle, and the disk matters less. The idle
time is partly the kernel's placement: the nodes' threads ran on 8.6 CPUs and waited in run queues for
2.7, with 66,000 switches per second. The swings mostly follow the host: within one run, the CPUs in use
stayed constant while the rate varied between 47,000 and 77,000 txn/s.

## Each change by itself

| change | method | gain |
| --- | --- | --- |
| c2b5717: requests and commands are decoded into shared storage; prepared records, entry buffers and read responses are reused | simultaneous | 22,607 to 29,461, 35,439 to 37,212 and 30,752 to 32,288 txn/s. Allocation fell from 14% to 6% of the servers' profile. |
| f08d321, 28d3988: a frame's requests are prefetched per shard, as are lock buckets and records; a pool finds a connection without a lock | interleaved | +4.8 ± 1.1%. A request fell from 1,985 to 1,519 ns, a leader's command from 2,613 to 2,089 and a follower's from 1,154 to 1,069. The pool's share was not resolved. |
| 95fbe6f: each lane of the client encodes into its own buffers | interleaved | +3.6 ± 1.3% |
| 1fc589d: no skip links for rarely written keys | interleaved | +2.3 ± 1.3%. A follower's command fell from 1,046 to 938 ns. |
| 46a3c2a: garbage above 100% is limited to 256 MiB | in turn | Peak RSS after a load and a Zipf run fell from 1,290-2,371 to 603-618 MiB. No gain in rate is claimed. |

`GOGC` used to rise to 3,200 while the heap was small, and the next cycle then came only at the memory
limit. Every node touched 2.4 GiB in its first seconds, and first touches are slow in a guest that
returns free memory to its host.

## Together

Three runs in turn on an otherwise idle machine, each on new clusters:

| | 697e5be | a0e3009 |
| --- | --- | --- |
| `claim` uniform, 832 workers, 14 s: txn/s | 56,147, 57,464, 61,154 | 63,161, 67,571, 65,454 |
| p99 ms | 30.6, 29.6, 27.5 | 25.3, 24.2, 25.3 |
| server µs | 163, 160, 148 | 143, 134, 137 |
| client µs | 52, 52, 50 | 48, 45, 46 |
| `claim` at `--rate 50000`, 8 s: p99 ms | 26.8, 30.1, 20.7 | 21.5, 24.1, 22.0 |
| `jobqueue`, backlog of 1 million, 576 workers, 12 s: txn/s | 31,742, 33,480, 39,101 | 35,093, 37,359, 38,697 |
| p99 ms | 37.6, 37.4, 29.8 | 32.8, 31.9, 30.2 |
| server µs | 314, 293, 246 | 275, 256, 248 |
| `claim` uniform, 768 workers, 50 s: txn/s | 49,436, 59,028, 60,382 | 59,978, 65,258, 66,460 |
| p99 ms | 29.3, 26.8, 24.6 | 25.9, 22.9, 22.8 |
| `jobqueue`, backlog of 1 million, 448 workers, 35 s: txn/s | 31,965, 34,696, 35,615 | 34,631, 35,377, 37,099 |
| p99 ms | 26.8, 24.7, 23.4 | 23.7, 23.0, 22.5 |

The medians of `claim` exceed the range of the old runs. Those of `jobqueue` do not. Neither 76,000 nor
40,000 txn/s is reached.

These single runs of the new code shared their disk and host with other work on the other 16 CPUs. The
last three ran consecutively, while the client's CPU time per transaction was unusually high too.

| run | txn/s | p99 ms | client µs |
| --- | ---: | ---: | ---: |
| `claim` uniform, 768 workers, 300 s | 63,809 | 29.1 | 45 |
| `claim` uniform, 640 workers, 300 s | 36,449 | 42.5 | 73 |
| `jobqueue`, backlog of 1 million, `--rate 28000`, 30 s | 28,018 | 228 | 107 |
| `jobqueue`, default backlog, `--rate 40000`, 20 s | 39,970 | 43.3 | 82 |

## What did not work

| change | result |
| --- | --- |
| profile-guided optimization | Simultaneous: +3.7, -3.4, +0.8, +4.9, +4.1 and +5.3%. That is near the noise, and it needs a profile that is kept current and 36 s more for a first build. |
| huge pages for the heap (6ce05b4) | Simultaneous, during the heap's growth: +3, -29, -38 and -32%. On one node of three, after the growth, about 6% less CPU in one run, with a slowest transaction of 177 ms. |
| `GOGC=100` throughout | Simultaneous: -5 and -11%. |
| loops locked to their threads | Interleaved: -20%. |
| buffers per loop for the servers' responses, as in the client | Interleaved: -0.9 ± 1.4%, although a leader's command fell from 1,856 to 1,578 ns. |
| prefetching the tree paths of evicted keys | Interleaved, on `jobqueue`: a follower's command took 2,662 ns instead of 2,560. |
| nodes pinned to 4 CPUs each; one lane; a linger of 600 µs in the client | Three runs in turn each, all within the noise or worse. |

These were each within 5% of the reference, with a standard error of 3%: a client linger of 0 or
500 µs, no yield in the client, no adaptive linger, a server linger of 200 µs, `proposalWindow` 2, inline
batches never or up to 5 ms, follower bursts of 16 KiB, 6 timestamp requests in flight, and posting
sync completions instead of running them inline. `GOMAXPROCS` 5 or 9 instead of 6 on the nodes, and
bursts of 32 KiB, were within 3%, with a standard error of 1.6%.

## What remains

- Serving requests and applying commands now take about 55 of 135 µs. System calls take a fifth of the
  profile, and the scheduler, Raft, frames, Pebble and the collector the rest. Direct I/O for the log was
  not tried.
- With 832 workers, 1.3% of uniform transactions conflict and run twice, so p99 is twice p50.
- In open loop on the shared machine, 50,000 and 55,000 txn/s had a p99 of 38 and 30 ms. In a quieter
  period 52,000 had 17.8 ms for 45 s, and 66,000 had 40 and 52 ms. At the higher
  rate, compactions ran for 18-22% of the time and overlapped 44-62% of the transactions above 25 ms.
  Syncs of 5 ms or more covered 5% of the time and 33-40% of those transactions.
  Segment rotation and the client's collections showed little or no excess.
- A backlog of 1 million jobs fills the cache of a 4 GiB node. Cold reads, evictions, and Pebble's
  flushes and compactions then take 5-6% of the profile each. Cold reads block their loop: in one run on a
  slow host, with 30,700 txn/s, a request took 5.3 µs on average.
