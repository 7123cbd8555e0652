# Throughput on one machine, against e702103

Problem: many features arrived without a throughput check. The targets, on 3 nodes at a p99 of at most 25 ms, were 1.2 times
e702103 for `jobqueue` and no loss for `claim` uniform. **Both are missed:** the ratios are 1.02 and 0.95.
[throughput-limit.md](throughput-limit.md) has later attempts and figures.

## Result

Three alternating rounds on an otherwise idle machine, with 12 server CPUs and 4 client CPUs. Each run has a new cluster, and
measures 7 or 8 s after 3 or 4 s of warm-up. `jobqueue` has its default backlog, and deletes no job in so short a run.
No transaction failed, and every run verified its data.

| workload, workers | commit | txn/s | p99 ms | server µs | client µs |
| --- | --- | --- | --- | --- | --- |
| `jobqueue`, 640 | e702103 | 53,041, 60,689, 63,085 | 22.0, 17.2, 16.8 | 182, 149, 144 | 55, 54, 51 |
| | 746c8f3 | 58,951, 59,373, 56,432 | 18.7, 18.6, 19.8 | 157, 155, 164 | 53, 54, 56 |
| `jobqueue`, 768 | e702103 | 60,770, 67,331, 67,661 | 22.5, 19.2, 18.0 | 155, 139, 137 | 52, 48, 49 |
| | 746c8f3 | 66,109, 66,708, 63,665 | 20.5, 20.1, 21.0 | 144, 142, 150 | 47, 48, 50 |
| `jobqueue`, 896 | e702103 | 67,844, 68,568, 75,990 | 22.8, 22.1, 19.6 | 138, 139, 124 | 49, 48, 43 |
| | 746c8f3 | 69,244, 69,908, 70,368 | 22.9, 22.4, 22.7 | 139, 139, 137 | 47, 47, 47 |
| `claim` uniform, 832 | `baseline` | 44,016, 38,633, 40,063 | 37.4, 41.7, 39.7 | 225, 247, 244 | 65, 81, 77 |
| | e702103 | 68,777, 73,791, 76,610 | 26.2, 20.5, 20.0 | 139, 127, 122 | 45, 44, 42 |
| | 746c8f3 | 70,337, 68,030, 71,304 | 20.7, 20.6, 20.4 | 136, 139, 132 | 43, 48, 43 |

Every median of 746c8f3 lies within the range of e702103, so three runs establish neither the gain nor the loss. Neither commit
reached the p99 bound at 896 workers, and more were not tried. `claim` has 1.76 times the rate of `baseline` (6d36c4d).

`benchmarks/peers` ran in the same rounds, with 8 client CPUs for both stores and 6 s per level. The ratio is 3.6, and the aim was 6.

| store | workers | txn/s | p99 ms |
| --- | ---: | --- | --- |
| PrimaKV | 896 | 72,339, 70,610, 74,153 | 21.9, 23.0, 21.8 |
| | 1,024 | 66,144, 75,191, 72,171 | 29.6, 24.3, 24.4 |
| PostgreSQL | 96 | 19,452, 18,870, 20,121 | 12.5, 13.0, 12.2 |
| | 128 | 20,082, 19,581, 19,376 | 21.1, 22.4, 19.7 |

```sh
benchmarks/measure.sh jobqueue --workers 896 --warmup 4s --duration 7s
benchmarks/measure.sh claim --distribution uniform --workers 832 --warmup 3s --duration 8s
go -C benchmarks/peers run . -modes uniform -client-cpus 12-19 -duration 6s -stores primakv -workers 896,1024
go -C benchmarks/peers run . -modes uniform -client-cpus 12-19 -duration 6s -stores postgresql -workers 96,128
```

## The limit

At 139 µs per transaction, 12 CPUs allow 86,000 txn/s, and the nodes use 9.7 of them. 1.2 times e702103 is 82,000, which needs
11.4 CPUs or 118 µs. [background-apply.md](background-apply.md) measures why the rest stays idle. Six times PostgreSQL is 120,000,
which needs 100 µs with no idle time at all.

## Profiles

One profile per commit of `jobqueue` with 768 workers, on 9 + 3 CPUs of a busy host, and another with 4,096 workers on 4 server CPUs.
In both, the servers used 10% more CPU time per transaction than e702103. `claim` was not profiled.

| suspect | finding |
| --- | --- |
| `guardedMachine`, liveness frames | Neither is among the largest differences. |
| the load control's queue | About 1% of the servers' time, where the earlier queue had a cost too. |
| the pacer | Socket writes fell from 10.4% to 7.8% of the servers' time. |
| conditions | 1.2% of the servers' time. The reads that they replace saved 0.5%. |
| inserting outcomes, whose IDs are now older | 3.5 µs instead of 2.5. |
| `ClaimBatch` under `Claim` | Its slices are under 2% of the client's allocated bytes. |
| the mutex of `LoadShare`, taken for every request | 1.7% of the client's time. Removed in 0630882. |
| a B-tree for the one range of a `SkipLocked` scan | 0.9% of the client's time. Removed in 0630882. |

The rest of the difference is spread over many functions. The gain of 0630882 is below the noise of a timed run, and was not timed by itself.

## What did not work

Two clusters ran `jobqueue` at once on separate CPUs and one disk, for 6 s, and exchanged their CPUs in each of four rounds.
Cells are means. The reference is the code just before or after 0630882.

| server CPUs, workers | variant | txn/s: reference, variant | p99 ms | server µs |
| --- | --- | --- | --- | --- |
| 12, 768 | e702103 | 45,779, 45,138 | 30.7, 28.7 | 194, 180 |
| 12, 768 | the 4 shard loops from before db6fb50, instead of 8 | 50,791, 51,136 | 27.9, 26.5 | 172, 168 |
| 4, 4,096 | e702103 | 39,981, 42,305 | 212, 154 | 93, 88 |
| 4, 4,096 | the 2 shard loops from before db6fb50, instead of 4 | 35,376, 35,602 | 244, 220 | 106, 106 |
| 4, 4,096 | no client window | 36,754, 37,650 | 230, 219 | 100, 100 |

- The additional loops cost under 1% of the rate, and perhaps 5-10% of the p99. They stay, because a fleet needs them.
- A single comparison, not alternated, had suggested a loss of a third on 4 server CPUs. It is 5%, and 13% in the worst pair.
  The p99 at that saturation is 37% higher, in part because of the loops and the client window. The rest is unexplained.
- A linger of 0, a quarter and twice the queueing delay gave 49,900, 51,300 and 49,400 txn/s, 3 shard loops 49,900 and `GOMAXPROCS=5` 50,000.
  They seemed to gain 9% over the first row, but that pair always ran first. So did 4 loops seem to gain 5%, until they were paired
  with the reference. Only pairs are comparable.
- **Encoding `jobqueue`'s keys and records on the stack** was built and dropped. Since 078aa2a the operations take an interface, through
  which every argument escapes to the heap. Direct callers of `primakv.Txn` are not affected.

## The client's allocations

Before 0630882, a `jobqueue` transaction allocated about 8 KB in 57 objects, and `mallocgc` took 14% of the client's time.

| allocation | share of the bytes |
| --- | ---: |
| `Txn` | 14% |
| participants and their prewrites | 12% |
| decoded responses | 11% |
| mutations, and the copies of their keys and values | 9% + 8% |
| `jobqueue`'s records and tagged keys | 4% + 3% |

Only pooling would remove the first four rows. It was not tried: a late response, a dropped read and the caller can each
refer to a finished transaction, so it needs reference counts.
