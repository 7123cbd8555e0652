# What limits three nodes on 12 CPUs

Problem: after [throughput-regressions.md](throughput-regressions.md), `jobqueue` had 1.02 times the rate of e702103 and needed 1.2, and `claim`
had 0.95 and needed 1. **Both are still missed:** on a quiet host the ratios are 0.99 and 0.94.

## Result

A machine with nothing else, 12 server CPUs and 4 client CPUs. The commits alternated, with a new cluster for each run, 2 or 3 s of warm-up and 5 or 6 s
measured. No transaction failed, and every run verified its data. Rates are in 1,000 txn/s, and the other cells are medians: e702103 first.

| commit | workload, workers | e702103 | the commit | ratio | p99 ms | server µs |
| --- | --- | --- | --- | ---: | --- | --- |
| 70250b3 | `jobqueue`, 896 | 68.8, 78.7, 71.4 | 73.9, 73.2, 70.7 | 1.02 | 20.5, 21.8 | 131, 131 |
| | `jobqueue`, 1,152 | 78.5, 80.4, 79.8 | 75.9, 79.3, 77.7 | 0.97 | 24.1, 27.3 | 119, 124 |
| | `claim`, 832 | 62.7, 73.2, 76.4 | 69.3, 74.0, 71.1 | 0.97 | 24.8, 20.7 | 129, 133 |
| 2b2149a | `jobqueue`, 1,024 | 54.0, 59.8, 61.2, 71.1 | 56.6, 62.6, 71.0, 74.3 | 1.10 | 30.2, 28.4 | 145, 138 |
| | `claim`, 832 | 53.4, 63.5, 59.2, 71.3 | 58.9, 62.0, 70.2, 71.4 | 1.08 | 31.9, 24.2 | 141, 139 |
| d79b2c2 | `jobqueue`, 896 | 71.5, 69.7, 73.4, 69.0, 69.3 | 70.3, 71.5, 67.7, 68.1, 69.3 | **0.99** | 21.5, 23.8 | 132, 143 |
| | `claim`, 832 | 70.4, 71.9, 74.8, 73.6, 73.2 | 60.9, 68.6, 69.6, 69.1, 65.4 | **0.94** | 21.0, 23.0 | 128, 145 |
| 9428729 | `jobqueue`, 896, with 8 client CPUs | 57.4, 69.5, 68.2 | 62.9, 66.1, 65.7 | 0.96 | 22.0, 24.6 | 142, 153 |

During the runs of 2b2149a the host became a third faster, and that commit always ran second, so its ratios are too high.
At a p99 of 25 ms the ratio of `jobqueue` is below those at equal workers: e702103 stays within it with 1,152 workers, and 70250b3 does not.
The servers' CPU time per transaction equalled that of e702103 until 2b2149a, and is 8 to 14% higher since d79b2c2, which keeps two entries in flight. That cause was not isolated.

With 8 client CPUs, `benchmarks/peers` gave 58,989, 67,954 and 69,593 txn/s for 9428729 with 832 workers, the first at a p99 of 30 ms. PostgreSQL had
18,843, 18,727 and 19,064 with 96 workers. The ratio is still 3.6.

```sh
benchmarks/measure.sh jobqueue --workers 896 --warmup 3s --duration 6s
benchmarks/measure.sh claim --distribution uniform --workers 832 --warmup 3s --duration 6s
```

## The limit

**The rate follows the CPU time per transaction, and fewer round trips save almost none.** Each wait that is removed makes the batches smaller.
A closed loop then has the same mean latency and a wider spread: with 1,024 workers a heartbeat took 12.7 ms and a claim 19.8, and claims set the p99.

- The nodes use 9 to 10 CPUs and the client 3.3 to 3.5 of 4. 8 client CPUs add 7%.
- The idle CPUs are not available. In a trace of 1.5 s, 44% of 78,000 wake-ups went to a busy CPU and waited 253 µs on average, with a p99 of 2.8 ms.
  The others waited 39 µs.
- An `fdatasync` took 532 µs, of which 246 were such waits, in 2.2 sleeps. The device took 94 µs for the data and 70 for the flush.
- At 75,000 txn/s of `claim`, the servers made 6,000 syncs, 40,000 writes, 85,000 reads and 117,000 context switches per second.
- Of their busy time, applying commands took 35%, sockets and decoding 13%, serving requests 10%, allocation 8% and the Go scheduler 6%.
- Removing the sync altogether gained 13%, and 25% in another run. [Followers that apply nothing](background-apply.md) gain 14%. A gain of 20% needs
  about as much as one of these.

`perf record -p` overstates the scheduler, at 13% instead of 6%. Profile the CPUs with `-C` instead.

## Attempts

A temporary build switched up to 12 settings independently and at random every 100 ms, in all processes by the clock. A regression of each interval's
rate, relative to its neighbours, gave all effects from the same run. Cells are the change of the rate in percent. Most are the mean of six runs of 10 to 20 s,
usually three of each workload, with a standard error of 0.7 to 1.1. Those with * are one run of `jobqueue` on a shared machine, ± 1.3.
The spread between runs is larger than these errors, which ignore that a stall spans several intervals.

| area | change | rate |
| --- | --- | --- |
| follower's burst | `sched_yield` after each entry | +4.7*, +1.8, +2.5, +4.6*, +2.5 |
| | the same after every 32 commands | +4.1 |
| | that, for at most 1, 3 or 20 ms per burst, on 12 CPUs; on 4 saturated CPUs (three runs each) | +1.7; -1.7 |
| | a time slice of 20 ms; `SCHED_IDLE` | -2.5; -0.4 |
| | bursts of 24 KiB; of 512 KiB | +0.2; -2.0 |
| log | the writer under `SCHED_FIFO` | +1.0 |
| | `fdatasync` that releases its Go processor at once | +2.8*, -0.6 |
| | `O_DIRECT` with `O_DSYNC`; the same through Linux AIO | -0.1*; +4.3* |
| | the spare segment filled in steps of 64 KiB | +1.5, +0.6 |
| Raft | appends to one of the two followers wait 3 ms | -15.9, -1.7* |
| | the leader's own sync wakes no loop; the second acknowledgement wakes none | +0.5; -0.4 |
| | 2 entries in flight | -0.9, -0.8 |
| | no linger between nodes | +1.7, -0.4, +0.4 |
| loops | `sched_yield` after each batch; within a leader's entry | -0.9; -6.2 |
| | `GOMAXPROCS` 5 instead of 8 | +0.3 |
| client | no linger for requests | +1.2, +0.1 |
| | one timestamp request in flight | +1.6, +0.2, -4.2* |
| | the oldest unused timestamp first | -1.3, +2.4* |
| | no [early reads](early-reads.md) | -2.3, -1.9 |
| | **kept:** [responses are posted to a busy loop](client-cpu.md#reusing-the-memory-of-writes) | +2.1, +1.3, +2.5 |

**The yield was built and dropped.** Unbounded, it would cost a follower a time slice per 32 commands beside a thread that never blocks. Bounded, it gains
under 2% and loses as much at saturation.

**AIO was only simulated,** on a separate file. Part of its gain is probably kernel work that moves to the CPU of the disk's interrupt, outside the 12. It needs aligned
rewrites of the log's tail and a second path for other file systems. It is the most promising remaining step.

**Kept: less work per command (2b2149a).** A prewrite holds two keys inline, scans and leaf splits prefetch their items, a blind write prefetches no version, and an entry
is not copied before Raft copies it. Both builds ran at once on the same CPUs, six times. Server CPU per transaction changed by -2.2, -0.7, -4.3, -1.9, -3.2 and -2.8% for
`jobqueue`, and by -6.6, -2.9, -0.7, +0.6, +1.7 and +2.2% for `claim`. By themselves, the prefetches changed the rate by +0.2% and the copy by -0.5%. The inline keys were not measured alone.

Wrong guesses: that the client's [garbage](client-cpu.md#reusing-the-memory-of-writes) limits the rate; that the slower follower is unimportant, whereas the
faster of two hides most waits for a CPU; and that d79b2c2 had lowered the rate, which switching its two changes within a run did not confirm.
