# The write-ahead log has its own frame format

## Problem

All replicas of a node share one log. Raft reads old entries back by position. Recovery must drop a
torn tail but report any damage to synced data, because a silently shorter log breaks a promise
that the node made to a leader.

## Options

The starting design was Pebble's `record` package. It was not benchmarked, and was rejected for its
interface: its reader is sequential, and it splits records over 32 KiB blocks, so a read by position
needs its own reassembly. Segment management and the detection of missing files would be ours anyway.

The chosen format is a 24-byte header and the payload. A position is a byte offset, so a read is two
`pread` calls.

| fault | how it is handled |
| --- | --- |
| stale frames in a recycled segment | the header holds its own position, under a salted checksum |
| damage or torn tail? | a marker after each sync states the durable position; an invalid frame below any marker is damage |
| unsynced blocks that persisted behind a torn one | recovery overwrites the rest of the segment with zeros |
| missing first or last segment | a one-sector manifest names both |
| missing middle segment | each segment must be valid up to the start of the next |
| pages that look clean after a failed sync | recovery rewrites the frames after the last marker |

Two cases stay indistinguishable from a torn tail: damage to the last synced group when a power loss
also took its marker, and loss of the whole end of the last segment after an unclean stop. The rule
that no restarted replica is trusted covers them.

## Measurements

`go test -bench . -cpu 4 ./internal/wal`, ext4 on a busy shared virtual machine, three alternating runs.

| case | result |
| --- | --- |
| one writer, 500 B and a sync, growing file | 261, 282, 307 µs |
| the same, with 256 KiB of zeros written ahead | 159, 164, 179 µs |
| 4 writers, 64 KiB per sync, with recycling | 352, 334, 309 MB/s |

Writing zeros ahead lets a new segment start empty and still spares most syncs a metadata commit.
Writes above 32 KiB skip it, since it would double their bytes. `O_DIRECT` was not tried: it needs
aligned buffers and another path on macOS.

## A spare segment for a growing log

A log releases its first segment only after 1 GiB, and retains up to 4 GiB for a dead follower. Until then every
sync of a busy node extends a file: with 32 KiB writes by 3 threads, 718 µs instead of 420. `O_DIRECT` and `O_DSYNC`
changed neither by more than 10%. `claim` uniform on new clusters, by the method of
[background-apply.md](background-apply.md), against a growing log:

| variant | rate | p99 |
| --- | --- | --- |
| segments that exist beforehand, the upper bound | +16, +14, +10% | -11, -16, -20% |
| zeros behind large writes too: 0.5, 1 or 2 MiB | +2, -3, -3% | -6, 0, +9% |
| another goroutine fills a spare, and syncs once | +8% | +2% |
| it syncs every MiB | +5% | -17% |
| it starts the write-back of every 256 KiB (**kept**) | +12% | -16% |

Runs in turn without the gate could not resolve this gain from the host's drift. The first GiB is written twice. A log
that never fills a segment gets no spare.
