# Benchmark shapes, and the faults of `bench` under overload

**Problem.** All tuning used three nodes for a few seconds. The fleet spends 551 µs per transaction instead of 200, half of it on compactions and wake-ups that
such runs never show. Under overload, `bench` also measured itself: all workers derived their contexts from one parent and queued for its mutex, and a
worker abandoned its job after one refused heartbeat or completion.

**Changes.** The workers share 1,024 parent contexts. A worker repeats a failed call every 100 ms while its lease is valid. Results have `completed_jobs_per_s`,
and `--burst-rate` adds a burst. A healthy run has no failed call, so its workload is unchanged. The two fixes were not measured separately.

| option for the costs per transaction | decision |
| --- | --- |
| Count in the nodes. | It could not measure an earlier version. |
| Shell scripts that read `/proc` before and after the run. | They would include the load, the warm-up and the verification. |
| A program that drives any binary, and samples `/proc` and `/metrics` within the measured time. | Chosen: `benchmarks/shapes`. |

"Before" below is 4a1791b with 988e067 cherry-picked, which is the reference for later comparisons. Runs alternate on an otherwise idle machine with 32 AMD EPYC CPUs
and at most 0.01 stolen cores. None had a violation.

## `three-nodes`

| | before | 0a49a43, with the fixes of lost data |
| --- | --- | --- |
| txn/s per core | 3,168, 3,857, 3,928 | 3,566, 3,618, 3,855 |
| p99, ms | 40, 32, 31 | 35, 35, 31 |
| server µs | 241, 197, 193 | 214, 211, 198 |
| client µs | 74, 62, 62 | 66, 65, 61 |
| allocations | 83, 83, 83 | 82, 82, 81 |
| written bytes | 25,504, 24,322, 24,298 | 24,415, 24,550, 23,534 |
| TCP segments | 1.03-1.05 | 1.02-1.06 |
| wake-ups | 0.19-0.28 | 0.18-0.28 |
| compaction debt after 60 s, MiB | 1,507, 767, 1,477 | 721, 377, 1,738 |

The median is 6% lower, within the range of the reference. Even this shape writes 24 KB for a transaction of about 1 KB, and ends with compaction debt.

## Overload

`three-nodes --server-cpus 0-3 --client-cpus 4-7 --warmup 3s --duration 7s`, in completed jobs/s. The peak is 29,000 to 37,000 txn/s.

| load | before | 29e2c47 |
| --- | --- | --- |
| `--workers 4096` | 6,305, 7,782, 8,287 | 8,087, 7,507, 8,546 |
| `--rate 50000 --workers 100000 --timeout 2s` | 2,742, 5,394, 5,061 | 5,516, 6,731, 6,651 |
| the same with `--rate 100000` | 4,321, 4,610, 4,020 | 4,315, 2,374, 4,541 |

At about 3 times the peak, 4a1791b completes about 55% of its best rate. The faulty `bench` had reported 30% at 2 times and 8% at 4 times.

## `fan-out`

The first version ran all 1,000 clients in one process. Five of six runs stopped at 22,295 or 22,296 connections and could not read the CPU times, which points to a
limit of 20,000 descriptors. Their latencies are void, and the shape now has four generators.

| 5,000 txn/s from 1,000 clients on 48 nodes | before | f356585 |
| --- | --- | --- |
| p99, ms | 5,964 (82 failed), 680, 684 | 1,278, 1,319, 791 |
| server µs | 1,696, 2,091, 2,006 | 1,966, 1,964, 2,025 |
| TCP segments | 37, 41, 40 | 38, 38, 40 |
| wake-ups | 14, 27, 24 | 21, 22, 26 |
| connections | 35,700, 20,457, 20,381 | 26,023, 24,478, 22,049 |
| idle cores | 1.92, 1.82, 1.77 | 2.80, 2.09, 2.29 |

Idle nodes now use about a quarter more CPU at the same 33,000 segments per second. The cause has not been isolated; the checks of continuity and of free space are new.

## Through the gateway

`three-nodes --warmup 3s --duration 7s -- --gateway --workers 128` gave 4,744, 5,181 and 5,547 txn/s before, and 4,767, 5,331 and 5,036 at f356585, whose reads are registered.
