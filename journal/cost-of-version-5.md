# What the fixes since c4ec086 cost

`benchmarks/measure.sh jobqueue --duration 30s` ran alternately on both builds, on an otherwise idle AMD EPYC machine: 3 nodes with 16 shards on 12 CPUs, and the client on 4.
It is a closed loop with the default worker count, so a longer latency lowers its rate. Every run verified its data, and none had a failed transaction.

| build | txn/s | p50 in ms | p99 in ms | server CPU per txn in µs | data directories in MiB |
| --- | --- | --- | --- | --- | --- |
| c4ec086 | 29,383, 31,397, 31,328 | 7.7, 7.3, 7.3 | 16.3, 13.8, 13.6 | 339, 312, 314 | 3,280, 3,566, 3,611 |
| 68b594d2 | 24,753, 25,265, 24,693 | 8.8, 8.6, 8.8 | 18.2, 17.5, 18.3 | 412, 406, 414 | 4,649, 4,818, 4,672 |

The median rate is 21% lower. [The confirmation of reads](leader-rollback.md#cost) alone cost 27% in a smaller setup, so it is probably most of that.
The further disk space is probably [the larger ballast](log-in-the-reserve.md). Neither attribution was measured here, and nor was the peak rate with more workers.

## After the second series of fixes

The same command at 30a33292, again in three alternating runs:

| build | txn/s | p99, ms | data directories, MiB |
| --- | --- | --- | --- |
| c4ec086 | 26,115, 29,268, 29,734 | 18.4, 15.2, 14.9 | 2,835, 3,286, 3,281 |
| 30a33292 | 23,524, 24,312, 24,982 | 19.2, 18.8, 18.3 | 4,505, 4,629, 4,789 |

The median is 17% lower. The difference from the 21% above is within the variation of c4ec086. The directories are 41% larger; the share of the ballast in that was not measured.

## After the third series

The same command at c5358b0c, which [syncs the extent](bug-truncated-log-of-a-confirmed-survivor.md) before each acknowledgement and locks the primary first:

| build | txn/s | p50, ms | p99, ms | server CPU per txn, µs | data directories, MiB |
| --- | --- | --- | --- | --- | --- |
| c4ec086 | 22,852, 21,816, 26,222 | 10.0, 10.7, 8.7 | 20.9, 19.7, 18.2 | 413, 410, 363 | 2,391, 2,309, 2,784 |
| c5358b0c | 12,240, 13,092, 16,470 | 19.7, 18.4, 13.5 | 34.0, 31.7, 32.1 | 712, 695, 557 | 2,358, 2,548, 3,109 |

The median is 43% lower. Both builds varied more than before, and c4ec086 was slower too. On 3 or 4 busy CPUs, each of the two changes had seemed to cost at most 5%; their shares in this result were not measured.
Both stay: the first prevents a silent loss, and the second keeps an outage of one shard from locking the keys of others.

## After the fourth series

| build | txn/s | p99, ms | server CPU per txn, µs |
| --- | --- | --- | --- |
| c4ec086 | 21,540, 27,190, 24,945 | 24.8, 16.9, 18.7 | 411, 353, 368 |
| 24599c72 | 14,206, 16,880, 16,450 | 30.7, 23.3, 23.8 | 654, 567, 580 |

The median is 34% lower. No change since c5358b0c was meant to speed up a commit, so the difference from 43% is probably variation between machines and runs.

## After the fifth series

| build | txn/s | p99, ms | maximum, ms | server CPU per txn, µs |
| --- | --- | --- | --- | --- |
| c4ec086 | 28,678, 30,304, 31,208 | 16.8, 14.3, 13.7 | 37, 30, 28 | 343, 323, 314 |
| 8e9cfd91 | 18,147, 17,613, 18,409 | 20.7, 21.6, 20.5 | 58, 532, 60 | 526, 547, 520 |

The median is 40% lower. All six runs verified their data. The cause of the one maximum of 532 ms was not examined.
