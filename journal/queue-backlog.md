# Storage under a backlog of 1 million jobs

## Problem

In the steady state of `jobqueue --backlog 1000000`, Pebble and cold reads took 22% of the servers'
profile. The versions' budget of 768 MiB was full, Pebble's block cache held 150 MiB of its GiB, and
the Go heap had room for 1.7 GiB of garbage.

## Method

Servers ran on 6 CPUs and the client on 2, beside other work on the same host and disk. The host's
speed varied by a factor of 2 within the hour, so the changes were judged by their shares of a
`perf` profile and by `BenchmarkBacklog`. That benchmark models a quarter of one node at 40,000 txn/s
(`-benchtime 400000x`). Four variants ran at once on 2 CPUs each, once unless two figures are given.

## Each change by itself

| change | evidence |
| --- | --- |
| Versions get half of the limit above its first GiB: 1,728 MiB of 4 GiB. Pebble gets 640 MiB. | Cold reads fell from 9.0% to 3.4% of the profile. The cache was full again after 3 minutes. |
| Tombstones of stored keys have their own segments, which are swept after their checkpoint. A checkpoint sorts by 8 key bytes at a time. | Measured together: 122 to 102 µs per job. The sort alone had been 1.7% of the profile, and is 0.6%. |
| A segment with a third of garbage is compacted without evictions. | Not timed by itself. With the previous row, cold reads fell from 3.4% to 0.2%. |
| The manifest's key is longer than one byte. | 6,869 to 6,659 bytes written per job, which is near the noise. Expired undo tables were deleted without a rewrite. **Reverted** after the runs below, because it changed the disk format. |
| Tables are written 256 KiB at a time, not 4 KiB. | Writing took 5.3 s of the benchmark's profile, against 9.6 s in the same round and 4.6-5.6 s for other variants in the next. Unproven by itself. |
| `TombstoneDenseCompactionThreshold` 0.5 instead of 0.1. | Nothing in the benchmark. On a node, such compactions fell from 51 in 4 minutes to 8 in 4.5. |
| Skip-locked scans index only released puts, not all locks. | That tree fell from 1.7% to 0.6% of the profile. |
| The tree's leaves hold no pointer. | Applying writes took 20.1 and 19.5 s instead of 21.9 and 20.2 s. |
| `GOGC` is 50 above 1 GiB of live heap. | Peak RSS fell from 3,138 to 2,657 MiB, together with the second row. The collector rose from 2.8% to 3.3% of a smaller total. |

A checkpoint also prefetches its segments and items, which was not timed by itself.

The first guess was that the larger budget alone would do. It did not: about 1.4 of 4.3 million cached
items were neither live nor recent, by an estimate from the heap profile. An expired tombstone whose key
was still stored moved among the values, and stayed until the sweep came round.

The manifest's key was exactly a span boundary, which the engine takes for a dropped space. Its table
therefore ran on through the outcomes and the undo log, and compactions rewrote them together.

## Together

Alternating runs against 0d6ab2c, after 75 s of warm-up, on a slow host. They still had
`L0CompactionThreshold` 6, whose later reversal costs an estimated 1-2% of the CPU time.

| workers, duration | version | txn/s | p99 ms | server µs | client µs | peak RSS MiB |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 256, 225 s | before | 11,440 | 41.0 | 426 | 105 | 2,457 |
| | after | 13,471 | 34.0 | 346 | 95 | 2,354 |
| 448, 120 s | before | 14,090 | 57.6 | 352 | 91 | 2,370 |
| | after | 17,521 | 49.2 | 266 | 79 | 2,412 |

The servers' CPU time fell by 19% and 24%, but the unchanged client's also fell by 10% and 14%, from
larger batches or a faster host. Relative to the unchanged parts of the profile, the gain is 13% and 12%.
The slowest transaction was worse in both pairs: 276 ms against 117 and 127 ms. Its cause was not found.

`claim` uniform, in one simultaneous pair on 3 + 1 CPUs each, showed no gain beyond the noise: 257 and
245 µs, with 72 and 68 µs in the client. At its 9,500 txn/s, checkpoints and Pebble were 1% of the profile.

Loading 16 million keys into one shard with `--memory-limit 3GiB` peaked at 5,727 MiB of disk for 3 nodes,
against 5,769 before, and at an RSS of 2,195 MiB against 1,628 (one run each).

## Rising RSS

Before these changes, a node's RSS rose from 2,054 to 2,328 MiB in 3.5 minutes of this workload. The Go
runtime grew by 45 MiB and then stayed at 1,789 MiB, while Pebble's block cache grew from 80 to 288 MiB.
That cache fills slowly, up to the engine's share, because compactions evict the blocks of deleted
tables. With the backlog cached it stays empty. The run of 30 minutes that raised the question was not repeated.

## Later measurements at full size

On an otherwise idle machine with 12 + 4 CPUs, the backlog's rate rose by 26%; see [latency-tail.md](latency-tail.md),
which also explains the slower slowest transaction. In 30 minutes at 12,000 txn/s, RSS stayed within 836-920 MiB from minute 7.

The case of 100 million resident keys may have paid for it. One run reached 37,774 txn/s, 67% of the small-data rate, and
its load took 325 s. An earlier one on another machine had 50,285 txn/s, over 90%, and 198 s. The two were not
alternated, so the regression is not established. The suspects are Pebble's smaller share, which makes a
memtable 80 instead of 128 MiB, and the compaction debt that the load left. Loading 25 million keys in turn took 54 and 52 s with
the smaller memtable and 63 and 57 s with the larger one, which refutes the first suspect for the load.

## What did not work

| change | result |
| --- | --- |
| `L0CompactionThreshold` 6 instead of 4 (d3904cb) | 6,565 to 4,992 bytes written per job, and compactions took 6.1 s instead of 8.9 s. Reverted: the load above peaked at 7,503 MiB of disk, and a fleet machine has 8 GiB. |
| `L0CompactionThreshold` 8 | 4,496 bytes per job. Not taken, for its disk use in a [bulk load](storage-performance.md#bulk-load). |
| no compression in L0 | Flushes took 2.8 s instead of 4.3 s, of 39 s. Not taken: the payloads here are random, and compressible data would write more. |
| Snappy instead of MinLZ | 72.6 against 74.9 µs per job, within the noise. |
| blocks of 16 KiB | Compactions took 7.2 s instead of 8.9 s. Not taken, because each cold read would decompress four times as much. |
| tree nodes of 32 instead of 64 | Applying writes took 20.9 and 20.2 s against 19.9 and 19.5 s. |
| prefetch instructions for hash lookups, a released item's segment and a scan's first items | The store's share of a profile was the same: 19.2% in `jobqueue` and 11.6% in `claim`. |
| `MADV_COLLAPSE` on one node's grown heap | Its CPU time went from 0.97 to 0.96 of the three nodes' mean, within the noise. Collapsing took 10-14 ms per huge page. |
| `GOGC` 50 above 256 MiB of live heap | The collector rose from 1.7% to 2.4% of `claim`. |

## What remains

- Cache misses in the store are about a fifth of the profile: prefetching 7%, writes 8%, scans 3% and
  sweeps 2.5%. Each job inserts and removes 6 keys in each replica's tree.
- Checkpoints, flushes and compactions are 5-8%. Carried items, undo chunks and secondary outcomes are
  about 40% of each flush, and expire within seconds.
- By arithmetic, the backlog at 40,000 txn/s needs 1,450 MiB without garbage, which is near the budget.
- Ingesting checkpoints, reusing table files and changing the `jobqueue` package were not tried.
