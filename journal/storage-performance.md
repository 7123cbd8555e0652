# Checkpoints, memory and bulk load

## Problem

Checkpoints, flushes and compactions took 12-20% of the server CPU in `claim`. A fleet machine with 3
cores and 8 GiB of disk must also load three replicas of 16 million keys within 4 minutes.

Unless stated, runs are on a quiet 8-core virtual machine with 3 nodes on 6 CPUs and the client on 2.

## Log retention and huge pages

The default retention divided a memory limit that was already the node's quarter, which gave 256 MiB.
It is now 128 MiB per replica, from 256 MiB to 1 GiB. The price is a longer replay after a crash,
which was not timed. The same mistake had made the entry cache 1 MiB instead of 4 MiB.

The heap above its first 32 MiB was marked with `MADV_HUGEPAGE`. An almost idle node had a peak RSS of
39-44 MiB with and without that.

`claim --distribution uniform --workers 768 --duration 20s`, in turn:

| version | txn/s | server CPU, µs | p99, ms |
| --- | --- | --- | --- |
| both | 25,566, 23,643, 23,446 | 148, 153, 156 | 72, 72, 78 |
| small pages | 23,401, 22,999, 25,202 | 161, 161, 150 | 63, 64, 59 |
| 256 MiB of log | 19,425, 21,799, 21,383 | 196, 177, 180 | 84, 87, 88 |

At `--rate 14000` for 15 s, p99 was 66, 70 and 40 ms with huge pages and 55, 42 and 34 ms without, and
the CPU time was 241, 256 and 255 µs against 243, 254 and 262 µs.

The longer log saves 17% of the CPU time and is kept. Huge pages save 1-3%, which is within the noise,
and had the worse p99 in all six pairs, so they were **removed**; commit 6ce05b4 has the code. The
suspected cause, not verified, is the stall of a 2 MiB fault while the heap still grows.

## Bulk load

16 million keys into one shard with 3 replicas and `--memory-limit 3GiB`. The nodes and the loaders
share 3 cores. The loaders start at different times, so their ascending keys interleave. One run each,
all with huge pages.

| loaders | version | seconds | written per follower | peak disk, 3 nodes |
| --- | --- | ---: | ---: | ---: |
| 4 | before the next row | 180 | 7.4, 8.1 GB | 5,575 MiB (*) |
| 4 | prefetching, gap fills and `L0CompactionThreshold` 8 | 124 | 6.5, 6.6 GB | 5,920 MiB (*) |
| 16 | threshold 4, forced flushes not split | 169 | 9.9, 10.0 GB | 5,928 MiB |
| 16 | threshold 4, all tables split (**chosen**) | 157 | 9.9, 9.9 GB | 5,807 MiB |
| 16 | threshold 8, all tables split | 145 | 7.9, 8.1 GB | 7,049 MiB |

(*) Sampled every 5 s instead of every second.

- Threshold 8 is rejected for its disk use.
- Tables now end where the first byte of a key changes, so that undo chunks and carried items do not
  share tables with data. The first version ended the span of the flush count above all spaces, so
  no forced flush was split; a test now counts the tables. The guess that splitting would also cut
  the written bytes was wrong for interleaved loaders, whose data tables overlap anyway.
- Batches keep their buffers. Growth by reallocation was 7% of a load's profile. The gain was not
  measured by itself.
- With 1,024 workers instead of 32 and a 1 GiB limit, a load needed 10.6 attempts per transaction,
  none failed, and the peak RSS was 676 MiB (shared machine, one run).

## The memory limit

With `--memory-limit 512MiB`, a load reached an RSS of 476-577 MiB, with and without huge pages. The
Go heap was within its share. glibc raises its `mmap` threshold up to 32 MiB and then keeps freed
memtables in per-thread arenas. A fixed threshold of 1 MiB gives 357-379 MiB (two runs, 3 nodes each).
`MALLOC_ARENA_MAX=1` added nothing. The heap profile also showed about 90 bytes of index per key
instead of the estimated 72, because ascending keys leave tree nodes half full.

## The job queue

The store is about 17% of the profile of `jobqueue`, and searches of the ordered index are 5%.

- Prefetching whole tree nodes, and the paths of new keys and of swept tombstones, gained **nothing
  measurable** end to end: 179, 177 and 186 µs of server CPU before, and 189, 172 and 187 µs after.
  `BenchmarkJobQueue`, which does not call `Prefetch`, went from 24.1 to 25.2 µs with small pages and
  from 25.9 to 22.6 µs with huge pages (shared machine, one run each). It is kept, unproven.
- Beside cold data, followers never learned that a range is empty, so each new key was a blind write
  and cost a checkpoint one lookup. Every 128th blind write now reads the gaps after its key. In
  `TestWritesLearnThatARangeIsEmpty`, 20,004 lookups became fewer than 1,000. It was not timed by
  itself. A first version, which loaded 16 stored keys per fill and filled far more often under a
  small budget, pushed an active queue out of the cache.
- Before these two changes, 12 million resident keys gave 15,000 txn/s against 18,300 without them,
  at a peak RSS of 2.8 GiB of 4 (90 and 85 s, one run each).

## Not done

- Delaying a checkpoint until its undo data has expired. It would keep segments frozen for 10 s and
  lengthen the log by as much.
- Reusing segments and undo chunks, and memory outside the Go heap.

## Dropping a space wrote 256 tables

`benchmarks/operations` took 8-19 s to rebuild a wiped node that held only 200,000 keys, in four runs.
The first guesses were a busy disk and the limit of 4 concurrent snapshots. Goroutine dumps showed
every installation waiting for a flush that created one file after the other: the span policy split
the range deletion of each dropped space at every first byte. A table that starts exactly at such a
boundary now extends to the end of the space. The rebuild then took 1.4 s, and with 1 million keys 2.4 s
instead of 11.0 s (one run each).
