# What sets the p99 of `claim`

## Problem

The rate within a p99 of 25 ms is limited by the tail: p99 was twice p50 at any number of workers, and 2,048
workers reached 43% more than 768.

## Method

The host's speed drifted between 22,000 and 71,000 txn/s for the same code within an hour. So each variant had
its own cluster and generator, all on the same 12 + 4 CPUs, and a temporary gate in the generators let them run
in turn for 700 ms each. Two equal variants then differed by 0.6%. With five variants, or a busy disk, the
noise was up to 7%. The gate spreads a cluster's compactions over the other clusters' turns, so it cannot
judge changes to storage.

## Findings

Temporary timers, at 44,000 txn/s with 768 workers and a disk shared with other work:

| stage | mean ms |
| --- | ---: |
| timestamp, reads, commit | 2.0, 1.9, 13.6 |
| one Raft round, of which a commit waits for about four | 3.3 |
| from requesting a sync to durability; the `fdatasync` alone | 2.1; 0.87 |
| from a socket write to the peer's read | 0.16-0.25 |
| wait for a server's loop; for the client's linger | 0.23; 0.39 |

Each transaction's latency, matched against the collector's trace, with 896 workers:

| transactions | share | p50 ms | p99 ms |
| --- | ---: | ---: | ---: |
| all | 100% | 19.6 | 38.8 |
| retried after a conflict | 1.4% | 38.5 | 64.4 |
| first attempts | 98.6% | 19.6 | 33.7 |
| first attempts that overlap no collection in the client or a node | 82% | 19.0 | 29.4 |

So conflicts and collections each add about 15% to the p99. A collection lasts 7 ms in the generator, three
times a second, and 30 ms in a node, every 1.3 s. The generator allocates 7.7 KB per transaction and a node 4.6 KB.

## A conflict fails early

The loser of a conflict waited for the winner's `Finalize`, was then proposed, and was refused when its entry
was applied. One run of 6 s per row, each including those above it:

| | p50 of first attempts, ms | p50 of retried transactions | ratio |
| --- | ---: | ---: | ---: |
| before | 22.3 | 44.7 | 2.00 |
| refuse at once behind a released lock that committed after the snapshot | 21.0 | 38.4 | 1.83 |
| also behind an undecided lock that can commit only after it (**kept**) | 21.4 | 34.3 | 1.60 |
| a read reports such a lock, so that the client sends no prewrite | 21.3 | 34.1 | 1.60 |
| the first retry takes no turn | 20.6 | 35.6 | 1.73 |

The share of retried transactions stayed at 1.4%. Zipf `claim` had 4,979 against 4,968 txn/s, and
`jobqueue --plain` 17,024 against 17,149. The refusal is a guess, since the holder may still abort. So only
the first attempt of `Update` asks for it: a caller of `Commit` would see a conflict that never happened, and
a later attempt must not starve.

A wrong conclusion on the way: without any conflict, p99 was still twice p50, so I first dismissed conflicts.
In those runs the busy disk and the collections hid them.

## More processors than loops

Checkpoints, flushes, compactions and the collector hold Go processors for 10 ms at a time, and a compaction
at low priority holds one while the kernel runs others. `local` now gives a node twice its share of the CPUs,
and a node uses half of its processors for shards: 8 processors instead of 6, with the same 4 loops. With 8 to 12
processors and 4 loops, the rate changed by +2.2, +0.2, +1.0, -3.2, +4.7, +1.3 and +3.6%, and p99 by -7, -18, -8, +1,
-17, -4 and -10%.

## What did not work

| change | result |
| --- | --- |
| 2 or 3 loops; 6 loops on 9 or 10 processors; `SCHED_BATCH` | between -1.4 and +3.5% |
| loops spin for 100 µs before they sleep | -13% |
| loops sleep in a raw `futex`, to keep their thread and cache | The nodes hung at startup. The likely cause is that a goroutine readied by such a loop waits for its processor. |
| servers hold responses for 300 µs; three times the linger | -7%; -8% |
| no linger in the client; none anywhere | -4%; -4% |
| `proposalWindow` 2 or 3 | within 1%. The second entry follows the first at once, so both share a sync. |
| a second entry once the first is 1.2 ms old | -2 to +10%, median +4%, for up to 7% more server CPU; nothing on a quiet disk |
| `O_DIRECT` or `O_DSYNC` for the log, in a C loop of 32 KiB writes by 3 threads | 354 and 436 µs buffered, 366 and 424 direct; 20 µs less CPU per sync. Not built. |
| profile-guided optimization of the client | +1.4%, for 35 s more in a first build |
| `MADV_COLLAPSE` on the resident heap, in the background | +4.8% in all processes; in the nodes alone, nothing on `jobqueue` or on a quiet machine |

With a disk shared by three clusters, data on tmpfs gave 23% and 40% more, and only Pebble's files on tmpfs 8%
more. That suggested pacing Pebble's writes. On an otherwise idle machine, with 896 workers for 22 s, in turn:

| | txn/s | p99 ms | client µs, which show the host's speed |
| --- | --- | --- | --- |
| reference | 55,262, 64,453, 70,721 | 31.9, 28.0, 24.6 | 53, 49, 44 |
| tables written at 70 MB/s at most | 61,200, 68,089, 63,074 | 27.3, 24.8, 27.3 | 51, 43, 49 |
| at 110 MB/s | 69,232, 71,015, 66,590 | 25.5, 25.0, 25.3 | 43, 41, 46 |
| Pebble's files on tmpfs | 67,521, 66,694, 70,783 | 25.2, 25.6, 23.9 | 47, 47, 44 |
| the second entry after 1.2 ms | 70,985, 66,794, 71,842 | 24.4, 26.0, 24.3 | 44, 47, 42 |
| `MADV_COLLAPSE` in the nodes | 71,252, 69,622, 62,645 | 24.3, 26.5, 27.1 | 43, 45, 50 |

In every row the rate follows the host: the client used 2.9 to 3.2 of its 4 CPUs and the servers 9.1 to 9.5 of 12.
Even no disk at all for Pebble is within that noise, so pacing was not kept.

## A stall that the larger version budget exposed

With the changes of this file and of [queue-backlog.md](queue-backlog.md), on an otherwise idle machine, three runs in turn:

| | b576f1f | 4f05298 |
| --- | --- | --- |
| `claim` uniform, 960 workers, 20 s: txn/s | 50,913, 66,683, 73,380 | 73,400, 70,828, 72,220 |
| p99 ms | 38.4, 27.3, 27.3 | 23.2, 24.4, 24.7 |
| p99.9 ms | 54, 37, 81 | **145, 82, 131** |
| `jobqueue`, backlog of 1 million, 576 workers, 23 s after 62 s: txn/s | 37,182, 37,863, 37,163 | 46,501, 46,943, 50,262 |
| p99 ms | 27.6, 27.4, 27.6 | 24.6, 23.6, 21.5 |
| p99.9 ms | 37, 39, 35 | **65, 118, 104** |
| server µs | 264, 267, 271 | 201, 203, 186 |

My guesses for the worse p99.9 were the buffered table writes, the additional processors and the timeout of the
client's confirmation. Four runs each without the first or the second had the same stalls, and no client's
confirmation failed. Logging slow batches showed that all loops of one node stopped together for up to 196 ms, and that
a collection's mark phase lasted as long. So some goroutine could not be preempted. The likely one is a checkpoint:
its batch of 27 MB grows by doubling, and copying 16 MB into untouched memory takes about that long on these machines.
The batch is now reserved at its estimated size. The stall did not occur on a machine whose memory had been
touched, so only a new machine tests the cure. There, the slowest transaction of three runs of 20 s took 49, 68 and
55 ms, against 77 to 348 ms in the twelve runs before, and that of 5 minutes 113 ms. Those runs had fewer workers: 768 and 805.

## The cost on hot keys

Zipf `claim` with 1,024 workers for 14 s, in turn on an otherwise idle machine:

| | txn/s | one worker's p50, ms | share of the serial limit |
| --- | --- | --- | --- |
| b576f1f | 3,486, 3,799, 3,861 | 2.93, 2.66, 2.50 | 89%, 88%, 84% |
| with all changes | 3,436, 3,704, 3,625 | 2.59, 2.37, 2.56 | 78%, 77%, 81% |
| without the early refusal | 3,570, 3,335, 3,533 | 2.80, 2.53, 2.77 | 87%, 74%, 86% |
| with 6 processors | 3,631, 3,670, 3,841 | 2.69, 2.70, 2.85 | 85%, 87%, 96% |

The two additional processors may cost 3% here, which is within the old range. The share falls further because
one worker was faster, and its runs of 3 s vary by 10% even where nothing that it uses has changed.

## What remains

- 4 times PostgreSQL's 20,762 txn/s is 83,000, against 67,036 for 5 minutes.
- Three goroutine wake-ups per transaction are about 23% of the client's profile, and allocation 13%. Starting the
  function before its timestamp arrives would save one wake-up, but the snapshot would no longer precede the function.
- Sockets are 11% on both sides. One connection for both directions between nodes would save acknowledgements.

## The p99 after a failover

After `kill -9` of a node at half the peak rate, p99 stayed at 30-44 ms in five of six half seconds, against 12-20 ms
before. I blamed the two remaining nodes, then the growth of their logs, then delayed TCP acknowledgements. A trace
of a node showed no stall. The cause was in the generator: the outage left it with thousands of workers, which took
the slots in turn and exited only after 1,000 each. Its collections, every 0.6 s, took 20 ms instead of 3.5. A worker now
exits once it has waited 20 ms for a slot. An application that keeps such goroutines would see the same tail.
