# A full disk stopped the queue for good

**Problem.** Three nodes on 256 MiB each accepted 18,611 jobs of 10 KiB without a warning, exited, and failed at each restart. The whole disk was log:
its retention followed the memory limit, so no checkpoint had been written.

All runs below had three nodes, 16 shards and a client with 16 workers on 4 CPUs, mostly beside a second cluster or a compiler, with incompressible payloads.
Each figure is of one run. The cost with ample space was not benchmarked: it is a cached field per prewrite, a few bytes in the request of one that deletes, and an atomic add per file write.

## Design

Each node measures its free space, and sends it in its health probes and reports as a `wire.DiskSpace`. Package `diskspace` derives every limit from that.

| question | chosen | rejected, without an attempt |
| --- | --- | --- |
| Which transactions pass? | Those that delete a key, with an allowance for growth, and those that add nothing to the shard. Every step of a queue but the enqueue deletes an index entry. | A caller's flag: no existing program would drain. Growth per shard alone: a claim creates its lease on another shard than its entry. The exact sum over shards: every shard would read old values at all times. |
| How large is the reserve? | 64 MiB plus 1/4 of the node's files, at most 16 GiB. | A share of the disk: an empty node on a large, nearly full laptop disk would refuse everything. |
| What protects it from other programs? | A ballast of 1/3 of it, released write by write. 2 MiB of that stay for a start. | All of it: on tmpfs, the ballast is memory. Releasing it at once: the other program takes it. |
| A write finds no space. | The log and flushes wait. A compaction fails, which frees its output. | Exiting: the node could not report the cause. |
| One replica has no space. | It counts as failed if the others are a majority above their reserves, or, below 6 MiB, any majority that can write. | Pausing the shard: one runaway log file would stop the cluster. |

## What failed

The first guess was that refusing growth is the hard part. It worked at once. **Draining** needs the space: each claim and completion rewrites the job, and each deletion moves it to the undo log for 10 s.

| version | result | cause and fix |
| --- | --- | --- |
| Pacing by the bytes written | 12,922 jobs completed, and deleting them filled two disks within 4 s. | A deletion is small, but its undo record is not. It is now charged the cached value, and on a full disk a checkpoint leaves uncached values in place. |
| A node may write its reserve in 2 s. | Jobs of 1 MB took 100 MiB in 2 s, and a node blocked in a flush for good. | Only a later checkpoint deletes undo data, so none may start unless it fits. Memtables hold at most 1/8 of the free space, and the time is 8 s. |
| `OVERLOADED` above a wait of 3 s | 47 of 140 jobs of 1 MB finished in 266 s. | A refusal on one shard wasted the time taken on the others. Waiting instead, with a separate class for small prewrites: 124 jobs in 247 s. |
| Pebble's own compactions | On 2 GiB, 553 MiB of jobs in 402 s, with 540 MiB above the last level. | Pebble's resting shape hid about the whole reserve in overwritten values. The engine now merges those levels while the disk is full: 1,025 MiB in 421 s, partly with more free CPU. |
| Only the sender checks that a snapshot fits. | After a pause of 10 s, a node went from 78 to 2 MiB within 6 s, and blocked. | Presumably concurrent snapshots. The recipient now checks before each write, and a run with such a pause ended fully replicated. |
| An allowance by the deleted key's size | An independent tester (a model) had 980 of 1,320 heartbeats refused with a tenant of 700 bytes. | Entries hold the tenant in their value. The allowance now follows the transaction's longest key, and a shard subtracts what is deleted on it. |

## The space of a compaction

`pebble_reclaim.go` assumed that a compaction of one last-level table's range needs room for one table. In Pebble v2.1.7, `newPickedManualCompaction` takes every table that overlaps the
range, and `setupInputs` every table of the next level that overlaps those. Below 512 MiB, the base level is the last one, so one table of deletions rewrote a whole replica at once.
No range avoids that. The base level is now 1/32 of the disk, with tables in proportion, and the file system fails any compaction 6 MiB before the disk is full.

## Results

| disks | jobs | stored | claim and complete | delete | enqueues resume after | failed calls in the drain |
| --- | --- | --- | --- | --- | --- | --- |
| 256 MiB ext4, three cycles | 10 KiB | 106, 71, 86 MiB | 180, 61, 93 s | 4, 3, 4 s | 22, 21, 22 s | 0 |
| 256 MiB, a pin of 70 s, a backup, a crash | 10 KiB | 100 MiB | 166 s | 9 s | 22 s | 0 |
| one 256 MiB and two 1 GiB; another program fills the first for 80 s | 10 KiB | 124 MiB | 140 s | | | 0 |
| 2 GiB, a pause of 10 s | 60 KB | 1,333 MiB | 77% in 421 s | 3 s | 22 s | 0 |
| 256 MiB, batches of 100 | 100 B | 519,600 jobs | 96% in 520 s | 199 s | 62 s | 13 timeouts of 20 s |
| 256 MiB, 4 shards | 1 MB | 130 MiB | 91% in 247 s | 5 s | 20 s | 112 timeouts |
| 256 MiB, batches of 100 | 90 KB | 60 MiB | 73% in 68 s | 5 s | 14 s | 8 timeouts |

Only the run on 2 GiB had the merging of levels. The client did not repeat a completion that timed out.
The directories of the failed cluster started at zero free bytes, and a backup had all their keys. They accepted writes on 448 MiB, but still had under 16 MiB free on 320 MiB, because their log is released only after its checkpoints.

### Whole cycles

These ran on tmpfs. Each job also had a heartbeat, and 8 more workers deleted finished jobs. The times omit the workers' last 20 s of waiting on the empty queue.

| disks | jobs | workers and batch | drain | failed calls | slowest call | the next fill |
| --- | --- | --- | --- | --- | --- | --- |
| one node, 2 GiB | 25,332 of 60 KB | 16, 4 | 450 s | 0 | 5.4 s | 21,816 jobs |
| 128 MiB | 140,550 of 100 B | 16, 20 | 231 s | 0 | 2.6 s | 63,050 jobs |
| 160 MiB, 8 shards, one node down for the first 17 s | 5,781 of 10 KB | 16, 4 | 91 s | 0 | 2.6 s | 3,062 jobs |
| 400 MiB, 8 shards | 200 of 1 MB | 4, 1 | 106 s | 0 | 6.4 s | |
| 400 MiB, 8 shards | 212 of 1 MB | 16, 4 | 60% in 80 s | 15 timeouts of 20 s | | |

With small jobs, one node fell to 17 MiB, and the logs reported blocked storage three times. The next fill was presumably smaller because the outcomes of 300,000 commits stay for an hour.
A fill ends at each producer's tenth refusal, so its size is noisy.

The pace is not the cause of the slow drain. On 2 GiB, the free space settled at about half of the reserve, so garbage arose as fast as it expired, and a higher rate has little room.
A job's payload becomes garbage three times. Only a queue format that stores it apart from the state would change that, which was not attempted.
The last row claims 64 MB at once at under 2 MB/s, so it must exceed 20 s. The router now keeps the message of a leader's interim response, and a cancelled commit reports it: all 15 timeouts named the disk.

## Refused writes used up the reserve

The coordinator aborts a refused transaction, and that record stayed for an hour. 2,000 producers retried without a pause on one node of 128 MiB, which another file had taken far below its reserve.

| version | refusals | free space |
| --- | --- | --- |
| The record stays for the outcome retention. | 584,330 in 182 s | 34 to 25 MiB, linearly, or 16 bytes each. At that rate, all writes stop 3 minutes later. |
| It is dropped at the horizon. | 1,030,189 in 201 s | 35 to 31 MiB |
| The same | 3,032,212 in 541 s | Between 47 and 42 MiB: 46 after 450 s, and 42 at the end. 16 bytes each would have been 46 MiB. |

The remaining decrease is presumably deleted records that await a compaction. That was not verified.
Below the horizon, no shard holds or accepts a lock of the transaction, so a missing primary record proves its abort. `GetStatus` now says so, which keeps an abort final without its record.

| rejected, without an attempt | reason |
| --- | --- |
| No abort after a refusal | A duplicate of a one-phase prewrite could still commit, and secondaries may hold locks. |
| The coordinator probes a shard that has refused before. | A gateway commit may have a copy on another node, so only a record can tell its caller that it failed. |
| A longer delay of refusals | Callers time out, and that abort stores a record too. |

The first run after the change showed no gain, and Pebble's range deletions were suspected. The load generator still had the old client, which sends the abort.

## Limits

- A drain makes about 1% of the reserve in payloads per second: 3.2 MiB/s on 2 GiB, and less if another program has taken a part of the reserve. A read that times out behind a paced transaction's lock does not name the disk.
- A program that keeps writing takes what the node frees, and so its ballast.
- The compaction of a table that was written before the disk filled [may not fit](bug-compactions-need-free-space.md).
- A follower that catches up by the log is not paced. If its peers are full too, it [stops at 4 MiB](bug-follower-blocks-beside-full-peers.md), and then needs more space or an empty directory.
- A directory that an earlier release has filled has no reserve, and its log is released only after checkpoints that need as much space again.
