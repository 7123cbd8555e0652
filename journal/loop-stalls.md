# Stalls of a node whose data exceeds its memory

## Problem

On the fleet, the worst half seconds had a p99 of 170 to 340 ms against 125, and coincided with a node's garbage collection or a compaction.
A transaction involves about five nodes, so what slows each node for 1% of the time sets the p99.

## Method

Three nodes with 5 CPUs each, 8 shards and 30 million resident keys on tmpfs ran `jobqueue` at 20,000 txn/s for 20 to 30 s. One node recorded a CPU
profile and an execution trace, with a temporary region around each batch of a loop. Before a run with the large limit, 24 million keys were written
again, which gave a live heap of 5.7 GiB. One run per row:

| `--memory-limit` | version | p99, p99.9 in ms | worst half second's p99 | mark phase, ms | its CPU time, ms |
| --- | --- | --- | ---: | --- | --- |
| 1 GiB | fe57aa4 | 10.0, 18.2 | 25 | 9-29, every second | about 20 |
| 12 GiB | fe57aa4 | 10.9, 27.6 | 45 | 143-147, every 14 s | 350 |
| 12 GiB | the first three changes below; compactions at normal priority | 8.6, 14.6 | 15 | 73 | 185 |
| 12 GiB | all four, and other work on the main branch | 10.4, 56.6 | 75, then 22 | 68-151 on all three nodes | 125-200 |
| 2 GiB, 6 million keys on a disk | all four | 11.4, 32.1 | 46 | | |

The half second with 75 ms had no collection on any node. It was about when the trace started, but its cause is unknown. On the disk, the traced node had no
batch above 10 ms and one sync of the log above it.

## The garbage collector

With the large heap, no pause of the world reached 2 ms. Requests are slow during the mark phase, whose workers occupy the idle processors, and an assist
held a loop for up to 14 ms. Versions hold no pointers, but the heap still had 2 million objects, and marking one costs several cache misses: 800,000 leaves of the
ordered index, as many separator keys, and 240,000 objects for segments.

`BenchmarkGarbageCollection`, with 16 million keys on one shared CPU. Each row includes those above it:

| change | ms per cycle |
| --- | ---: |
| none | 174 |
| An interior node packs its keys into one allocation. | 127 |
| Leaves share slabs of up to about 256. | 70 |
| Segments grow with the budget, up to 128 KiB. | 43; 36 |
| A parent refers to its leaves by ID. | 25 |

A running node gained only a factor of 2 in CPU time, and nothing measurable from the last row. `BenchmarkJobQueue` is unchanged, at 27.5 to 29.2 µs
of CPU time before and 28.4 to 28.8 after.

| option that was not built | reason |
| --- | --- |
| A free list of leaves | A store that shrinks would keep a quarter of its former memory. Instead, the pool's last leaf moves into a freed one. |
| Memory outside the Go heap | A checkpoint may read segments after their store is closed, so they would need reference counts. The small heap would also be collected every second. |

## Reads of the disk on a loop

With 1 GiB, every sampled read of the engine on a loop came from applying the prewrite of an `Add`: 0.36 s in 19 s, with the files in memory. On a disk,
each may wait for the device. A leader now preloads counters before it proposes, as it does the keys of conditions. Followers apply outside their loop.
The next profile had no read of the engine on a loop. With the files in memory that gains no latency: three consecutive runs had a p99 of 19.6, 20.5 and 10.0 ms.
They followed the rewrite of 24 million keys, and compactions fell from 21% of the CPU time in the first to 14% in the last. They were not alternated with fe57aa4.

These reads remain, and none appeared in that profile: the conflict check of an uncached key below the newest evicted version, a key that is evicted between its
preload and its use, an old outcome, one blind put in 128, a follower's small backlog after a restart, and the checksum request.

## The priority of compactions (unchanged)

A compaction's thread at niceness 8 keeps its Go processor while the kernel runs other threads, and Pebble starts and ends a compaction under its
mutex. On saturated CPUs, such goroutines were runnable for 25 to 90 ms. The effect on requests was small, and had both signs:

| setup | niceness 8 | normal priority |
| --- | --- | --- |
| Pauses of the world in one cluster, at a load average of 50 on 12 CPUs: mean, maximum in ms | 13.2, 73 | 11.6, 47; 10.9, 48 |
| The queue's p50, p99 in ms while [a cleanup](mass-deletion.md) saturates the CPUs | 16, 48; 14, 42 | 23, 61 |

## What remains

- A large heap's mark phase still takes 70 to 150 ms, for about 250,000 objects of many kinds. Go starts it only about 40 MiB below its goal, so loops still assist.
- The fleet's slow half seconds during compactions were not reproduced. No run here had reads that missed the operating system's cache.
