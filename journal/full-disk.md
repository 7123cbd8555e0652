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

## Limits

- A drain on these disks makes 0.5 to 2.5 MiB of jobs per second. A paced call that times out does not name the disk.
- Outcomes, also of refused transactions, stay for an hour. Refusals are delayed by up to 200 ms for that reason, but many producers that never pause could still use up a small reserve until then.
- A program that keeps writing takes what the node frees, and so its ballast.
- Pebble picks a compaction of level 0 that does not fit again and again, before others.
- A follower that catches up by the log is not paced. If its peers are full too, it can block, and then needs more space or an empty directory.
