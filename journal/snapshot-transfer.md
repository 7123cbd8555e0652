# Snapshot transfer

## Problem

At e702103, a transfer sent one chunk of at least 512 KiB at a time, cut at entry boundaries, and repeated it after 300 ms.

1. A checkpoint stores all prepared transactions in one value. With four of 9 MiB, its chunk exceeded the frame limit, and
   the transport closed the connection without a log line. `TestReplicaIsRebuiltWhileLargeTransactionsArePrepared` times out there.
2. Once a chunk needs more than 300 ms, its copies queue ahead of the next chunk, which then needs longer still. One transfer on
   50 Mbit/s does not show this (24.7 s for 136 MiB). Four that share the link do.
3. The transfer's Pebble iterator kept every table of the node that existed at its start.

## Design

- **Chunks cut a byte stream**, anywhere. Splitting only the checkpoint's value would change a disk format and leave the next large value unprotected.
- **No data is repeated on a timer.** The timer sends an empty probe. Each acknowledgement echoes the latest send time that
  it reflects, and a connection keeps order, so an earlier chunk that is still missing is lost. An adaptive timeout would still guess.
- **A delay-based window**, like LEDBAT. A second connection was considered and not built: it fills the same queue at the
  bottleneck, and the simulator would not run it. A chunk is acknowledged after its write, so a slow disk also shrinks the window.
- **The rate limit belongs to the node.** Four transfers of 32 MiB/s became 128 MiB/s that the running transfers share.
- **A Pebble snapshot with short iterators.** It retains overwritten values, still of all shards, but no tables. A temporary
  file would retain nothing, at the price of writing the shard once more; it was not built.
- **Other messages.** Requests are limited to 31 MiB, so that the Raft message that replicates one always fits. A sender logs any
  oversized message that no response can report.

## The window

`TestSnapshotUsesItsLinkWithoutDelayingHeartbeats` runs in simulated time, where each read and write takes 0 to 10 ms.
Cells give the link's utilization and the longest wait of a heartbeat.

| link | shrink on every late chunk | shrink after two windows of late chunks (chosen) |
| --- | --- | --- |
| 2 Mbit/s, 3 ms | 94%, 255 ms | 96%, 254 ms |
| 12 Mbit/s, 3 ms | 79%, 42 ms | 92%, 55 ms |
| 50 Mbit/s, 3 ms | 87%, 17 ms | 93%, 24 ms |
| 1 Gbit/s, 3 ms | 22%, 1 ms | 49%, 7 ms |
| 1 Gbit/s, 3 ms and 20 ms of jitter | 4%, 0.4 ms | 16%, 3 ms |
| 100 Mbit/s, 60 ms | 52%, 35 ms | 73%, 45 ms |

The first rule took jitter for a queue. The second delays heartbeats more, and heavy jitter still costs most of a fast link.
The test's bounds were set from the second column.

## Real processes

Three nodes on one machine with their data in memory. The wiped third is behind a proxy that adds a round trip of 3 ms and
limits the bandwidth. Times run from its start to the last installation.

| link, data | e702103 | now |
| --- | --- | --- |
| unlimited, 1 shard of about 265 MiB, alternately | 10.2, 10.3, 10.2 s | 2.5, 2.5, 2.5 s |
| 50 Mbit/s, 1 shard of 136 MiB | 24.7 s | 23.9 s |
| 50 Mbit/s, 4 shards of 161 MiB together | none installed after 62 s | 33.8 s |

In the first row both versions run near their rate limits, so the window's own gain is not isolated.

## Rebuilding a whole node

On the fleet, one machine's 15 GiB took 116 s, which is the node's rate limit of 128 MiB/s. To see what a higher limit would gain, one of three nodes
with 5 CPUs each was wiped beside 12,000 txn/s, with 8 shards and 30 million keys on tmpfs. One run each:

| limit | rebuild, s | the queue's p99, p99.9 in ms | write stalls of the receiver |
| --- | ---: | --- | ---: |
| 128 MiB/s (**kept**) | 28.2 | 10.8, 15.9 | 0 |
| none | 21.7 | 11.7, 25.2 | over 20 |

Without the limit, Pebble's single flush bounds the rate, and its stalls would also stop the checkpoints of a receiver's other replicas. A much faster
rebuild needs the receiver to write tables and ingest them, which was not built.

## Limits

A Raft entry is still one message. A transaction of 10 MiB occupies a link of 50 Mbit/s for 1.7 s, which exceeds the election timeout.
