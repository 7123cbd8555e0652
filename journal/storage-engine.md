# Pebble without its write-ahead log

## Point misses

Every new key is looked up once and is absent. The guess was that Bloom filters on all levels make
that cheap. They did not: `DB.Get` never consults the filters of the last level, where most data is.
Only an iterator with `UseL6Filters` does.

`BenchmarkGet`: 4 million keys, a 128 MiB limit, files in the page cache, a busy shared machine.

| µs per read | `DB.Get` (2 runs) | new iterator and `SeekPrefixGE` (1 run) |
| --- | --- | --- |
| absent key | 12.8, 16.9 | 2.6 |
| cold key | 15.2, 16.6 | 14.7 |
| hot key in the memtable | 1.3, 1.4 | 4.8 |
| hot key in a table | 2.7, 4.1 | 5.9 |

The seek is chosen: it gains 10 µs or more on a miss and loses 2 to 3.5 µs on a hot key, and the
write-back layer above the engine should answer most hot keys. If a profile shows mostly hits here,
`DB.Get` is the better call.

## Bulk load

One run with `GOMAXPROCS=4` and a 1 GiB limit: sorted batches of 10,000 random keys over 128 spaces,
100 bytes per entry, as fast as possible. 49.75 million keys took 47 s and 160 s of CPU, with a peak
RSS of 559 MiB. That rate is not sustainable: it left 4.1 GiB of compaction debt and a read
amplification of 18, and the slowest commit took 1.1 s. The level settings were not varied.

## Failures, from the source of v2.1.7 and from fault injection

- A flush installs a prefix of the queue of memtables and large batches in one manifest edit, so a
  crash keeps a prefix of the commits.
- A failed flush or compaction is logged and retried without limit. `BackgroundError` now stops the node.
- A failed manifest write goes to `Logger.Fatalf`, and a failed directory sync panics. Failing each
  file operation of an open in turn found the second. Both now reach the failure handler.
- A damaged manifest record counts as the end of the manifest. Pebble then opens an older state and
  deletes the newer tables. Each `Flush` therefore stores its ordinal in the database and in a file,
  and a read-only open compares the two first.
- A missing or truncated table is not marked as corruption, so an open error counts as corruption
  unless the operating system refused an operation.

## Idle cost

The default compaction scheduler wakes every 100 ms, which is 3,840 wakeups per second for 384 nodes
on one machine. The engine has its own, which runs only on events. The gain was not measured.
