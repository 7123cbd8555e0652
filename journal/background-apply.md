# Followers apply outside their loop

## Problem

`claim` uniform reached 3.2 times PostgreSQL's rate at a p99 of 25 ms, with a quarter of the CPUs idle and a flat
profile. The host's speed drifts by 30% within minutes, which hides any single gain.

## Method

As in [latency-tail.md](latency-tail.md), each variant had its own cluster and generator on the same 12 + 4 CPUs, and a
temporary gate let them run in turn for 500 ms, with 900 workers and 8-12 s each. Equal variants differed by up to 2%,
and by up to 9% with one worker. The reference ran at 45,000-60,000 txn/s. The logs' segments existed beforehand, as on
a node that has run for a minute. Other work ran on the remaining CPUs.

## Upper bounds

| removed or added | rate | p99 |
| --- | ---: | ---: |
| followers apply nothing | +14% | -17% |
| no `fdatasync` of the log | +14% | -12% |
| 8 CPUs for the client instead of 4 | +3% | -3% |
| a spinner of the lowest priority on each CPU, so that none halts | 0% | +2% |
| 1,200 workers | +9% | +22% |

A follower's burst takes over a millisecond. Nobody waits for its result, but the appends and leaders of its loop
wait for its end.

## Each change by itself

| change | `claim` uniform | `jobqueue` |
| --- | --- | --- |
| bursts run on another goroutine (2ca181b) | +5.7%, +4.0% | +11.7%, +4.6% |
| a quarter of the loops hold only followers | +2.1%, +1.0%, +3.5%, with 0-6% less server CPU | +3.2% |
| bursts of 1, 8, 16 or 24 KiB on the loop, instead | -1.9, -1.3, +2.9, -0.6% | |

[latency-under-load.md](latency-under-load.md) had found no gain from separate loops for followers. There, the bursts
still delayed the followers' own appends.

The replica calls no method of the state machine during a burst, and defers the end of a checkpoint, closing and the
deletion of its space. Only the node's report and checksum need a mutex. Configuration changes stay on the loop. So does
a backlog that is read from the disk: the first version also moved that, and a restarted follower applied 1,089 of 3,000
entries in the time that its test allows, because Raft yields only 32 records per acknowledgement.

## What did not work

| change | rate |
| --- | --- |
| all leaders of a node propose at common times, every 1 to 3 ms, with 4 entries in flight | -5 to -7% |
| the leaders of one loop propose together | -1% |
| 16 entries in flight | -6% |
| 2 or 3 concurrent syncs of the log | 0%, -3%; nothing for one worker or Zipf |
| loops that spin on threads of their own, pinned or not | -17 to -35% |
| a time slice of 100 µs for all threads; a timer slack of 1 ns | -1 to -2%; -3% |
| that slice for the log's writer alone | +5.1, +2.4, +1.1, -3.2%; Zipf +9.8, -2.1, +0.3% |
| the reader partitions a frame's requests by loop, and loops buffer their responses | -1% |
| no inline batches; a pause of 100 ms after a long one | +3%; -2% |
| in the client: no linger; one lane; no yield; 8 timestamp requests in flight | -1%; -14%; +3%; -1% |
| the function of `Update` starts before its timestamp arrives | +4.1%, +0.5%. Not taken: the snapshot would no longer precede the function. |
| a leader sends its next entry before it applies the previous one | -3% |
| callers run the client's loop inline at low rates | Zipf +3, +1%; one worker +1, +2% |
| the client confirms the oracle for every request | Zipf -4, -3% |
| the same, only while it has no other call | one worker +5, +5%, for 12% more client CPU |
| huge pages for the nodes' heaps; for the client's | +3, -1%; -1% |
| `GOGC=300` in the nodes; 1000 in the client | -1%; -6% |
| profile-guided optimization | +3%. Not taken: a first build took 5 CPU-minutes. |

## Where the time goes

Server µs per transaction, in the second minute of a run at 53,000 txn/s on a slow host, before these changes:

| work | µs |
| --- | ---: |
| serving requests, and decoding frames | 22 + 9 |
| applying on the leader and on two followers | 20 + 21 |
| Raft, for 0.1 entries | 21 |
| socket writes and reads | 18 + 7 |
| the Go scheduler | 16 |
| the log | 11 |
| checkpoints, flushes and compactions | 14 |
| the collector and the rest | 9 |

No function of the product takes more than 8 µs. A dependent load takes 6 ns in a working set of 256 KiB, 150-190 ns in
2 MiB and 280-330 ns in 64 MiB, on 1 CPU as on 16, and 900 transactions in flight do not fit into 1 MiB.

The idle quarter is not available to the nodes. Their threads ran on 9.0 CPUs and waited in run queues for 4.5. A
trace of the kernel's scheduler shows that 37% of the wake-ups went to a busy CPU and waited 0.2-0.4 ms on average,
while 1.5-1.8 of the 12 were idle.

The busiest Zipf tenant's cycle, on a slow host at 2,900 txn/s, is 0.35 ms from one turn's release to the next grant,
0.65 for the timestamp, 0.8 for the read, 1.85 for the prewrites and 0.17 in the function. The previous holder's commit
takes 1.5 ms, in parallel with the first three, and the read cannot end before it. So an earlier grant could save 4% at most.

## Together

With the log's [spare segment](write-ahead-log.md#a-spare-segment-for-a-growing-log), in turn on an otherwise idle machine:

| txn/s | 8631dd4 | ed5103d |
| --- | --- | --- |
| `claim` uniform, 896 workers, the first 10 s of a cluster | 49,921, 70,266, 66,463 | 76,017, 73,499, 74,537 |
| 15 s later in the same cluster | 60,976, 69,415, 65,147 | 69,547, 70,584, 73,842 |
| then Zipf, 1,024 workers | 3,346, 3,440, 3,495 | 3,609, 3,500, 3,609 |
| `jobqueue`, backlog of 300,000 | 48,867, 50,351, 49,834 | 57,703, 53,444, 55,137 |

The worst p99.9 rose from 43 to 69 ms. On new clusters of another machine, Zipf had only 2,876-3,090 txn/s at c3ac543. That
was not alternated, so the host, the new cluster and the commits in between are all possible causes.

Those commits change no code on the path of a transaction. Within two minutes on one cluster, 1,024 workers later reached 105% and 80% of the
serial limit, and 24 workers 109%, so the host is the likely cause.

## A later attempt

| change | `claim` uniform |
| --- | --- |
| profile-guided optimization of nodes and client | +1.6% |
| 1 GiB between the generator's collections instead of 128 MiB | +3.4%, p99 -5%. Not taken: it changes the generator, not the product. |
| `GOGC=400` everywhere | +1.7% |
| less work in checkpoints | at most 3.5% of the servers' CPU time; see [bulk-load.md](bulk-load.md#what-did-not-work) |

Estimated from profiles at 1-2% each, and not built: reusing the leader's commands, decoding responses into reused objects, one `Finalize`
for many transactions, a filter of recent writes before the conflict check, and direct I/O. The same effort found gains of 1.4 to 3 times
where data exceeds memory: [bulk-load.md](bulk-load.md) and [cold-reads.md](cold-reads.md).
