# The serial lookups of a checkpoint on a slow disk

[bug-backup-from-slow-disk.md](bug-backup-from-slow-disk.md) saw writes of 28 to 47 s at 8 ms per read. The question was whether they also occur below the rate that the node sustains.

One real node with 256 MiB had 300,000 keys of 1.4 kB in 4 shards, and 128 writers each overwrote 5 random keys per transaction. After the bulk load, a test build delayed each non-sequential read of a table by 8 ms.
The machine's load average was 25 to 220 on 32 CPUs. The second build lacks only the commit delay of [bug-level-zero-stops-writes.md](bug-level-zero-stops-writes.md).

| offered txn/s | duration | build | achieved txn/s | slowest write |
| --- | --- | --- | --- | --- |
| unlimited | 180, 130, 130 s | current | 83, 109, 78 | 43, 19, 59 s |
| unlimited | the same | no commit delay | 92, 88, 115 | 25, 29, 16 s |
| 60 | 400, 90 s | current | 60 | 12, 5.5 s |
| 60 | 90 s | no commit delay | 60 | 8.4 s |
| 60, after a restart | 240 s | current | 60 | 0.9 s |
| 40 | 240 s | current | 40 | 0.9 s |
| 15, with and without a restart | 600 s | current | 15 | 0.6, 0.7 s |

No call with a timeout of 60 s failed, and the peak RSS without a rate limit was 177 MiB.

**Conclusion.** The long waits are the back-pressure of `Store.IsFull` in an overload. It is coarse, since a full store waits for a whole checkpoint, and the slowest read took 16 s.
The code is unchanged: concurrent lookups would raise the sustained rate only of a disk that serves them in parallel, and an overload would still wait for whole checkpoints.

**One exception.** At 60 txn/s directly after the bulk load, each run stalled once, about 20 s after the disk had become slow. No later write took over 1.5 s. The cause of that stall was not isolated.

**The commit delay is not the cause.** It begins above 20 sublevels. The run of 59 s logged at most 18 at its commits, and the run of 19 s at most 21, which is a delay of up to 2.5 ms.
