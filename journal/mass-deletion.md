# Returning the space of deleted keys

## Problem

A deleted key stays in the engine as a tombstone until the safe point has passed it, and its value stays in the undo log. Only a checkpoint
removes either, and only writes caused checkpoints. A minute after 20 million keys were deleted, the tables still had 3.3 of their 9.6 GB.

## Changes

| cause | change |
| --- | --- |
| No checkpoint follows the expiry. | A store asks for one once 16,384 deletions of stored keys, or as many stored tombstones, have expired. A timer would be simpler, but would make idle clusters write forever. |
| Purging looked up each key. | It seeks one iterator through the sorted list. |
| An idle Pebble never flushes the deletions. | `FlushDelayDeleteRange` is 10 s. |
| The first scan read every tombstone on the loop. | See [cold-scans.md](cold-scans.md). |

The first three were measured only together.

## Results

`go run ./cmd/chaos --scenario mass-deletion` runs 6 nodes of 2 GiB on one machine, here on tmpfs. It requires the tables to fall to a tenth
of their loaded size. The clock starts with the scan, about 8 s after the last deletion. One run per row:

| version | CPUs, queue's txn/s | p99 before, in the first 3 s, afterward, in ms | scan, s | space returned, s |
| --- | --- | --- | ---: | ---: |
| 8fbacf4 | 20 shared, 3,000 | 41, 126, 35 | 2.0 | never |
| with the changes | 20 shared, 3,000 | 24, 56, 49 | 1.1 | 12.3 |
| with throttled scans | 32, of which the host withheld some; 10,000 | 17, 149, 364 | 7.7 | 11.7 |
| | 32, 10,000 | 14, 66, 40 | 11.6 | within the scan |
| | 32, 10,000 | no result within 145 s, where the other run took 83 s | | |
| lists expire with their undo run | 20 shared, 10,000 | 191, 59, 110 | 14.5 | within the scan |

The run without a result left no log. It used little more CPU than the other, so it probably waited for the space. Reading the code gave one
cause, which a test then reproduced: the undo run that holds the deleted values also holds later writes, so it outlived the last purge.
A purge list now expires with that run.

## The cost of the cleanup

With all 20 million keys, a profile and an execution trace of one node showed more causes.

| cause | evidence | change |
| --- | --- | --- |
| A checkpoint opened a Pebble iterator for each deleted key, to save its value. | 39% of the node's CPU time | One iterator serves 256 sorted keys, and omits the Bloom filters while it finds deleted ones: 5 to 14%, purges included. |
| All stores cleaned up at once. | Up to 5 checkpoints ran together on a node with 3.3 CPUs. | A cleanup starts only while the node has no other checkpoint. |
| A scan loaded the stored values that cached tombstones hide, and the throttle charged it for them. | 11 s | The preload omits those keys, and passes 4,096 tombstones instead of 1,024: 1.1 to 3.9 s. |
| The manifest's key has one byte, so its table extended over the undo log. Other undo tables were covered only by two range deletions together. Pebble drops neither kind, and a base level below 512 MiB causes no compaction. | 1.56 of 6.7 GB remained after a minute, 1.1 GB of it in tables that began with a manifest. | Tables always end with their first byte, and each deletion covers the undo log from its start. |

The rule that extended those tables dated from when `DropSpace` used a range deletion.

### An iterator that empties the block cache

The first version kept one iterator for a whole checkpoint, and was far worse than none: checkpoints took up to 15 s and the queue's p99 was 7 s.
An open iterator retains flushed memtables, which Pebble subtracts from the block cache. At 384 MiB of them the cache had 0 bytes, so each lookup
read a whole Bloom filter, and the iterator stayed open longer still. Renewing it did not help (39,579 failures), because the iterator over the purge
lists was as long-lived. I suspected a leak in Pebble's accounting, which a test refuted. Now neither stays open.

### Results

One run per row, on 20 CPUs and tmpfs. The nodes' `GOMAXPROCS` was 20 in the first row and 8 in the others.

| version | p99 before, in the first 3 s, afterward, in ms | scan, s | space returned, s |
| --- | --- | ---: | ---: |
| fe57aa4 | 70, 170, 129 | 11.1 | 11.1 |
| iterators and scan; all checkpoints one at a time; compactions at normal priority | 38, 48, 48 | 3.0 | **not in 60** |
| all changes; compactions at normal priority | 61, 65, 25 | 1.4 | 14.7 |
| the same with 4 nodes, and two thirds of the shards, keys and rate | 40, 34, 20 | 2.3 | 20.5 |
| all changes (**kept**) | 48, 52, 49 | 3.0 | 10.6 |
| | 42, 53, 50 | 3.9 | 12.2 |
| | 42, 52, 43 | 3.9 | 9.0 |

## What remains

- **These ratios understate the effect.** Until [it was corrected](one-machine-figures.md#interference), the first phase overlapped the cleanup. Once that has ended, p99
  is about 12 ms, a quarter of the figures above. For 10 to 20 s, one checkpoint, the flush and the compactions take up to 2.3 cores per node, and the
  six nodes saturate 20 CPUs. Pauses between the checkpoints would trade that for a later return of the space, and were not tried.
- Nothing prevents another long-lived iterator from emptying the block cache.
- Fewer than 16,384 deletions, and large values, were [handled later](bug-deleted-values-keep-space.md).
