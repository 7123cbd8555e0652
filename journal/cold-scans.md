# Scans that read the disk

## Problem

A scan read uncached keys and old versions on its loop. Each version cost one read of a 32 KiB undo chunk, so a page at an old
snapshot held the loop for seconds.

## Method

`go run ./cmd/chaos --scenario NAME` runs `jobqueue` at 10,000 txn/s on 6 nodes of 512 MiB, all on one machine. `old-snapshot` repeatedly
scans 90,000 keys that were overwritten 40 times since its snapshot. `cold-backup` repeatedly backs up 4 million keys. The table gives the
queue's p99 in ms, before the neighbour starts and from 3 s afterward. "Busy" is 12 CPUs of a loaded machine, and "quiet" 16 CPUs of an
idle one. The first two rows had their data on a disk, and the neighbour in the queue's process; the others had it on tmpfs.

| change, each including those above | machine | `old-snapshot` | one scan, s | `cold-backup` | one backup, s |
| --- | --- | --- | --- | --- | --- |
| none (8fbacf4) | busy | 31, 5,533 | 8.1 | 63, 327 | 6.0 |
| preloads | busy | 43, 144 | 0.6 | 64, 176 | 7.5 |
| the node's throttle, by returned bytes | quiet | 18, 53; 18, 53; 15, 47 | 0.6 | 21, 60; 19, 64; 18, 53 | 5.0-6.5 |
| undo chunks charged like returned bytes | quiet | 18, 50; 17, 48; 14, 44 | 0.5-0.6 | 20, 57; 19, 56; 15, 43 | 4.6-5.4 |
| all that was read charged like written bytes | busy | 16, 23 | 2.0 | 17, 50; 18, 46 | 7.2-7.5 |
| other work on the main branch (8daaf65) | quiet | | | 13, 18; 13, 18; 12, 17 | 13.8-14.5 |
| long scans bypass the cache | quiet | | | 11, 13; 13, 15; **30, 89** | 12.7-13.5 |
| | busy | 17, 26 (**the scan failed**); 22, 32 | 10.8 | 30, 30; 21, 28 | 13.1-14.5 |
| held requests get a deadline | quiet | 11, 20; 11, 15; 15, 12 | 9.5-11.2 | | |

The run with 30 and 89 ms was part of one in which the host withheld 139 s of CPU time. It did not recur: two later runs on
20 exclusive CPUs had 9.7, 10.4 and 9.9, 10.4 ms.

## Preloads

| option | verdict |
| --- | --- |
| Finish the page outside the loop, and reply from there. | Locks, reservations and watches would need a second check. Not built. |
| Pause the scan where it needs the engine, read outside the loop, and dispatch the request again (**kept**). | A page stays one atomic step. Point reads, range validations and watches use the same mechanism. |

A preload rolls all of its keys back together, newest record first, so it reads each chunk once instead of once per key and version.
Its result is tied to the undo address at which it began, so later writes to a key do not invalidate it. A skip link could jump over that
address and make a hot counter's scan repeat forever, so a rollback takes no such link.

Latest states are valid until a checkpoint ends, because only then can a newer state be evicted. The earlier rule, that none has begun,
holds only for keys that were uncached when the preload was planned.

## Wrong guesses

- I expected an unblocked loop to be enough. The scan became 13 times faster, and then took the queue's CPUs instead.
- Charging the throttle after a read broke its promise to start each request within `MaxQueueTime`, and one scan failed with `UNAVAILABLE`.

## What remains

- The charge for undo chunks [has since been limited](bug-backup-under-write-load.md). With the full charge, beside a busy queue, the old scan took 10 s, against 8 s at first. I did not find out how much of that is due to the bypass, with which a repeated scan reads the disk again.
- [loop-stalls.md](loop-stalls.md) lists the reads of the disk that are still on the loop.
