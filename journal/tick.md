# The tick

## Problem

With many connections, each packet woke its own goroutine, and each batch made its own writes and sync. Three nodes with 12 clients at 12,500 txn/s spent 590 µs per transaction,
and 260 of them in sockets, framing and the scheduler. A minimal program with the same protocol needs 23 µs for those on another machine, because one thread reads, syncs and writes once per peer and tick.

A prototype ran all loops on one goroutine, at an interval that followed the request rate. It saved 44%, but a closed loop of 896 workers lost 26%, TLS did not use its `epoll`, and a long batch stopped all sockets.

## Design

- **Readers are coroutines** (`eventloop.Socket`, on `iter.Pull`). The code that reads frames, fragments and TLS records is the one that a client runs on a goroutine. A read without input returns to the tick,
  and a short read needs no second one. A reader that must wait for a memory budget moves to its own goroutine first. The switches cost 0.2% of the CPU time.
- **Ticks overlap.** The goroutine that has waited for a tick runs it. If it is not back in time, another starts the next tick and shares the queue. There is no barrier and no count of threads.
  A blocked batch delays other loops and sockets by one interval, or by 0.5 ms without one, or by 10 ms under a light load. So liveness needs no special case.
  Under 500 waits per second, the runtime may have no thread in its network poller during a tick. A batch that computes then delays the others until the next Go timer: 10 to 68 ms with the 100 ms of a node
  that has requests, and up to 1 s otherwise. A `runtime.Gosched` after each such wait made that 2 to 8 ms, but its cost for idle nodes was not measured, and it is not used.
- **Input is bounded.** A socket reads 128 KiB per turn, and the loops run after each MiB. The budgets for frames are unchanged.
- **The end of a sync does not wait** for a tick, nor does a timer.
- **The poller blocks in `epoll_wait`** from 500 waits per second, on a spare processor like the [log's writer](thread-wakeups.md).
- The simulator has no `Ticker`, and `Loop` is unchanged. Without `epoll`, goroutines read the sockets and there is no interval.

| load of a node | pace |
| --- | --- |
| under 1,500 requests per second | No interval, one thread. |
| more, with few senders and idle CPUs | No interval. The next tick may start at once, on another thread. |
| many senders | 50 µs for each, up to 1 ms, unless a trial shows that it lowers their rate. |
| CPUs over 90% busy | Up to 1 ms more, in steps, until they are under 90%. The steps are undone under 80%. |

The interval is also limited by the request rate, from 0 at 8,000 per second to 2 ms at 24,000. One under 0.3 ms is not used.

**The trial.** An open loop and a closed loop of 12 clients look alike at the same rate, and the closed one lost a fifth of its rate beside idle CPUs. So every 1.1 s, by their wall clocks, all nodes run 100 ms without
the senders' interval and 100 ms with it, and compare the request rates of the second halves. A mean loss of 12% ends the interval. A node whose CPUs are half busy starts no trial. 1fbfd757 has the tick without it.

## Measurements

`shapes three-nodes` for 4 to 6 s, on an otherwise idle virtual machine, with two clusters side by side. Each had 12 CPUs for its nodes and 4 for its generator. Old and new alternated. Equal runs differ by about 10%.

| b009f6e3; with the tick | txn/s | server µs | p50 ms |
| --- | --- | --- | --- |
| 12 clients, profiled | 12,500 | 596, 605, 563; 353, 344, 392 | 11.8, 10.4, 10.9; 12.9, 13.6, 13.6 (worse) |
| 6 nodes, 24 clients | 20,000 | 513, 516, 514; 347, 348, 373 | 42, 37, 38; 26, 28, 33 |
| 256 workers on 12 clients | 14,734, 18,203, 16,748; 17,335, 18,242, 16,734 | 557, 422, 470; 448, 387, 384 | 14.6, 11.5, 12.7; 12.4, 11.8, 12.6 |
| 896 workers on 12 clients | 27,109, 32,466, 28,813; 28,987, 31,073, 30,100 | 340, 282, 310; 220, 203, 209 | 27, 21, 25; 23, 21, 22 |
| 64 workers on one tenant | 1,933, 2,938, 2,708; 1,617, 3,119, 2,630 | 1,520, 1,080, 1,285; 1,617, 1,200, 1,259 | 8.3, 7.6, 8.6; 8.1, 8.0, 8.0 |
| 1 worker | 199, 190, 189; 190, 177, 187 (worse) | 6,484, 6,868, 6,543; 6,896, 7,231, 6,872 | 4.6, 4.9, 5.1; 5.0, 5.3, 5.0 |

Idle nodes use the same 0.1 cores. These runs preceded the longer overlap delay of a light load. The next ones include it, and compare with 2670944d, so they include other changes too.
The host withheld CPUs in the second and third pair: 71 and 106 s of waiting in the old runs, and 44 and 133 s in the new ones, against 3 and 1 s in the first.

| 2670944d; with the tick | txn/s | server µs | p50 ms |
| --- | --- | --- | --- |
| 12 clients | 12,500 | 523, 500, 430; 355, 333, 321 | 12.2, 26, 44; 13.5, 17, 26 |
| the same with TLS | 12,500 | 550, 516, 441; 337, 346, 349 | 13.0, 25, 45; 15.5, 17, 24 |
| 1 worker | 175, 161, 190; 190, 160, 116 | 6,953, 7,397, 6,320; 6,337, 7,456, 9,118 | 5.3, 5.8, 4.9; 5.0, 5.8, 8.1 |
| 32 workers | 3,671, 3,413, 3,916; 4,402, 3,890, 3,033 | 1,240, 1,379, 1,179; 1,263, 1,483, 1,548 | 7.6, 8.3, 7.1; 6.3, 7.1, 9.5 |
| 256 workers | 14,520, 10,195, 14,843; 18,695, 11,947, 8,961 | 438, 490, 351; 386, 461, 521 | 15, 22, 14; 11, 19, 26 |
| 896 workers | 35,137, 27,878, 36,181; 38,314, 32,709, 26,231 | 249, 259, 205; 229, 238, 250 | 20, 28, 20; 19, 23, 30 |

The third pair is worse in every closed loop. Three earlier pairs, without the trial, had the same pattern: the two on a quiet host gained 11 to 17%, 18 to 28% and 5 to 10% with 32, 256 and 896 workers,
and the third, with 78 s of waiting against 150, lost up to 35%. Both times the new run had the most waiting, so the runs do not show whether ticks suffer more from a starved host.

The trial costs the open loop a part of its gain: without it, 12 clients needed 320 and 302 µs on a quiet host.

### Where the time goes

12 clients at 12,500 txn/s, in server µs per transaction: the median of three CPU profiles of all nodes. A sample belongs to its innermost known frame. Go's profiles omit `sysmon` and most of the syncs' kernel time.

| | b009f6e3 | with the tick |
| --- | ---: | ---: |
| socket calls | 131 | 61 |
| scheduler, poller | 71 | 24 |
| framing, loops | 57 | 37 |
| encoding, decoding | 31 | 24 |
| allocation, collection | 48 | 37 |
| Raft, `multiraft` | 67 | 39 |
| leader's logic | 29 | 18 |
| apply | 96 | 85 |
| log | 10 | 8 |
| measured by the kernel | 596 | 353 |

Apply is now the largest row, and the tick hardly changes it. The rest still follows the number of ticks, which the latency limits.

### Each change by itself

Single runs of 3 s, unless several are given. Compare only within a row.

| change | shape | without | with |
| --- | --- | --- | --- |
| ticks on one thread without an interval | 12 clients, µs | 531 | 370 |
| an interval of 0.5 ms, against parallel ticks | 12 clients, µs; p50 ms | 454; 11.2 | 260; 14.9 |
| 1 ms, against 0.6 ms | the same | 248, 256; 15.2, 16.3 | 214, 224; 18.4, 19.7 |
| `epoll`, at 1 ms, on a disturbed host | 12 clients, µs | 348 | 325 |
| a sync's end does not wait, at 1 ms | 12 clients, µs; p50 ms | 214, 224; 18.4, 19.7 | 239, 218; 17.3, 16.2 |
| parallel ticks | 32 workers, txn/s | 3,198, 2,891 | 3,890, 3,531 |
| | 256 workers | 15,589, 14,423 | 19,365, 19,664 |
| | 1 worker, before the poller blocked | 175, 204 | 176, 170 |
| a blocking poller | 1 worker, txn/s | 193, 191 | 211, 204, 188, 194 |
| | 32 workers | 3,736, 3,930 | 4,119, 3,817 |
| an interval of 1 ms, with the nodes on 3 CPUs | 896 workers, txn/s | 17,560 | 20,901 |
| an overlap delay of 20 ms under a light load, against 0.5 | 1 worker, mean of 12 runs: txn/s; µs | 196; 6,690 | 200; 6,250. Without ticks: 204; 6,280 |
| the trial | 256 workers on 12 clients, against the start | -20%, -25% | +18%, 0%, 0% |

## What stays

The tick was meant to replace every other delay. It replaces the lingers of a node's connections. Two delays act where it does not, with few senders and idle CPUs:

| server µs | with | without |
| --- | ---: | ---: |
| the [interval of proposals](cadence.md): 12 nodes, 4 shards, 12,500 txn/s from 1 client; from 24 | 535; 445 | 653; 526 |
| the [client's linger](batching-on-demand.md) and interval: 256 workers; 896 | 326; 202 | 413; 209 |

## What did not work

- **An interval for one busy client.** Its frames already hold dozens of requests. At 0.25, 0.5 and 1 ms, 256 workers fell from 15,740 txn/s to 12,748, 11,429 and 9,666.
- **Reading clients less often than peers,** every 1.5 ms against 0.5: 254 and 270 µs at a p50 of 16 and 17 ms, which one interval of 0.6 ms beats.
- **Pressure from the poller's wake-up delay:** 95 µs with idle CPUs, and 122 with 32 workers on saturated ones.
- **Pressure from the threads' time in the run queue:** half of their running time even beside idle CPUs, because a virtual CPU wakes slowly. 256 workers got an interval, and lost 14%.
- **Sleeping in a system call** between ticks: 315 µs against 302.

## Not done

- **A loop per replica.** Ticks can carry it, since threads no longer follow from loops. With 17 loops instead of 5, 896 workers reached 41,978 txn/s against 42,570 on 16 shards, and 25,605 against 23,726 on 128.
  12 clients cost 228 µs with 10 loops and 199 with one. Each loop also has its own timer, router and checkpoints, whose bounds would have to become the node's. Its purpose, a recovery beside starved hosts, was not measured.
- **Followers** get no interval, since only requests count. With 12 nodes, 4 shards and 24 clients, 2 ms on all nodes cost 340 µs against 593, at the same p50, on saturated CPUs.
- **A fleet** has not run the tick. Neither has a container with a CPU quota.
