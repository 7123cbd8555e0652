# The baseline

The tag `baseline` (6d36c4d) is the first complete and correct system, before any tuning. Every figure
is from an otherwise idle machine with 3 nodes and 16 shards on 12 CPUs, and the client on 4.

## First measurement

Three runs each. 40e331b adds only computed commit timestamps and one-phase commit.

| `claim` uniform | `baseline` | 40e331b |
| --- | --- | --- |
| 1,024 workers, txn/s | 30,461, 30,233, 31,821 | 24,531, 31,850, 34,715 |
| 1,024 workers, server µs per transaction | 328, 315, 306 | |
| one worker, p50 ms | 3.98, 3.84, 4.32 | 3.01, 3.62, 3.46 |

The computed commit timestamp saves a lone transaction about 0.5 ms. Its effect on throughput is
within the noise. `claim` spans shards, so it does not use one-phase commit.

## Against the tuned system

Alternately, three runs each, on a new cluster per run. Unlike above, the machine's memory had been
touched once, and `claim` had 8 s of warm-up. The baseline is 25% faster that way, so only the columns of
one table can be compared.

| | `baseline` | 191d233 |
| --- | --- | --- |
| `claim` uniform, 1,024 workers, txn/s | 36,890, 38,945, 39,986 | 57,431, 54,569, 59,948 |
| p99 ms | 56.1, 52.2, 47.4 | 36.1, 38.9, 32.6 |
| server µs per transaction | 268, 252, 241 | 142, 150, 134 |
| client µs per transaction | 84, 83, 82 | 47, 53, 49 |
| `jobqueue`, 1,024 workers, txn/s | 38,902, 41,219, 43,429 | 50,880, 50,945, 54,899 |
| p99 ms | 42.8, 39.2, 35.3 | 32.6, 33.3, 32.0 |
| server µs per transaction | 261, 247, 235 | 156, 158, 148 |
| one `claim` worker, p50 ms | 3.6, 3.3, 3.5 | 2.6, 2.6, 2.6 |

## After the assignment of event loops

d10a874, alternately with `baseline`: `claim` uniform, 768 workers, 8 s of warm-up and 6 s measured, on
untouched memory.

| | `baseline` | d10a874 |
| --- | --- | --- |
| txn/s | 31,788, 34,900, 37,377 | 54,028, 55,883, 54,504 |
| p99 ms | 45.8, 40.2, 40.4 | 25.5, 27.0, 25.6 |
| server µs per transaction | 312, 275, 257 | 163, 158, 166 |

The 67,000 txn/s of [latency-under-load.md](latency-under-load.md) did not reproduce on this machine.
