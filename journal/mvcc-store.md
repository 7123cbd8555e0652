# Versions and outcomes of a replica

## Problem

A node applies 500,000 writes and 500,000 outcomes per second. Writing each key to Pebble costs
11-15 µs, and the target is 1.5 µs. Every version above the safe point must survive a restart, and
a queue-head scan must not slow down behind deleted entries.

## Design

- **Cache.** Items are in pointer-free 32 KiB segments, under a hash index and a B+tree. Overwriting
  a live key touches only the hash index. One sweep of the oldest segment compacts and evicts
  (second chance), paced at 4 examined bytes per allocated byte. Tombstones have their own segments,
  which expire whole.
- **Undo log.** Each write appends the replaced state. Every 32nd write to a key gets a Fenwick-style
  skip link with the lowest commit timestamp that it skips, which is also correct for deltas that
  arrive out of order. A counter holds its total, so a recent read undoes only newer deltas.
- **Carried items.** A checkpoint packs the items that changed above the safe point into blocks (at
  most 24 MiB, and a quarter of the store's share) and leaves them dirty. Only the other items get
  engine keys, so hot keys, queue entries, leases and recent tombstones normally never do. The price
  is that `Open` loads these blocks.
- **Blind writes.** A put or delete never reads the engine. If the key is written back while its
  previous version is still needed, the checkpoint copies that version next to the undo log.
- **Empty ranges.** Each tree entry records since when the gap after it holds no live key, and each
  subtree caches since when it is empty. Scans read only the cache, and fill it from the engine at a
  gap that is not known. An insertion needs no separate bookkeeping, and eviction bounds the memory.
- **Checkpoints** freeze the segments that have dirty items, and later writes copy on write. There is
  no lock.
- **Outcomes** are in sorted blocks of about 256, of which a suffix is in memory. An outcome that
  arrives below that suffix gets its own engine key.

## Options rejected by reasoning, not measured

- A separate set of empty ranges with one timestamp each. Every deletion at a busy queue's head
  raises the timestamp of the whole range, so a reader that is 1 ms older walks all deleted entries.
- An engine key for each recent tombstone. It costs a set, a lookup and a delete, for about a third
  of the job queue's writes.
- Size classes instead of segments. They do not return memory to the shared budget.

## Measurements

`go test ./internal/mvcc -run xxx -cpu 4 -bench NAME -benchtime COUNTx`: 16 stores on Pebble, a
1.5 GiB budget, 10 s of retention and a checkpoint at least every 30 s, in the virtual time of
500,000 writes per second. CPU is that of the process, with checkpoints, compactions and garbage
collection. Each put and delete includes a `ChangedSince`. The machine was shared (load 5-14), and
each value is one run.

| benchmark | count | CPU per operation |
| --- | ---: | ---: |
| overwrite, 1 million keys of 75 B | 30 million | 1.49, 1.61 µs |
| overwrite, uniform over 100 million keys, from an empty engine | 6 million | 12.0 µs |
| bulk load of ascending keys, 256 MiB budget (*) | 10 million | 5.7 µs |
| job: 10 writes and 2 head scans, 30,000 queues | 1.5 million | 33.7 µs |
| `GetOutcome` miss and `PutOutcome` | 20 million | 0.30 µs |
| `Get`, 1 million cached keys | 20 million | 0.73 µs |

Elapsed time with the safe point pinned and a 256 MiB budget (*):

| operation | fresh | after 5 million deletions and deltas |
| --- | ---: | ---: |
| head scan | 0.20 µs | 0.65 µs |
| `FindChange` | 0.31 µs | 0.73 µs |
| counter `Get`, latest | 0.06 µs | 0.03 µs |
| counter `Get`, random old timestamp | 0.13 µs | 1.5 ms |

(*) Before the changes below.

The longest `BeginCheckpoint` or `end` of a run was 0.03-0.7 ms, except for 1.5 ms with 100 million
keys and 6.5 ms in one overwrite run that did not recur. These checkpoints are synchronous, so `end`
had no items to release that were replaced during the checkpoint.

## Wrong guesses and what remains

- Cache misses dominate, not Pebble or the collector. In the overwrite profile the hash lookup (one
  miss for the entry, one for the item) is 57%, Pebble's flushes and compactions 6%, checkpoints 3%
  and garbage collection 2%. Prefetching the keys of a whole Raft entry is the next thing to try.
- In the first job-queue profile, tree searches were 35%, half of it reading keys whose 8-byte heads
  were equal. Four changes, measured only together, took overwrites from 1.86 to 1.61 µs and jobs
  from 39.2 to 33.7 µs: a flat table of segment addresses, counting heads instead of a binary search,
  comparing with the ends of a run of equal heads first, and removal by slot. The job queue is still
  at about twice the target per operation.
- `MADV_HUGEPAGE` on the Go heap changed elapsed time by 3%, which is within the noise. Whether the
  kernel supplied huge pages was not checked.
