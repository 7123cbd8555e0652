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

## What remains

- The queue's p99 did not stay within twice its earlier value: 40 against 14 ms in the one undisturbed run. All 72 replicas clean up in the
  same second, on one machine. In a profile with 8 million keys, checkpoints and compactions took a fifth of a node's CPU time, and
  no read of the engine showed on its loops. Spreading these checkpoints over time is the next thing to try.
- A variant with 8 million keys and nodes of 1 GiB kept 354 MB of 2.8 GB, which is over the limit of a tenth. Only 57 MB were in tables of latest
  values. The rest held deferred items, outcomes and undo chunks, probably the job queue's own, but I did not decode them.
- Fewer than 16,384 deletions per shard wait for an ordinary checkpoint, however large their values.
