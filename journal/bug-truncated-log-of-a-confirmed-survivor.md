# `recover` counted a confirmed survivor whose log had lost its synced end

**Found by** an independent tester (a model) of the fixes to `recover`.

**Symptom.** One node lags, one is lost, and the third reboots with a truncated last segment. The operator confirms it truthfully. `recover` reported no loss, and about 100 of 200 writes were gone.

**Cause.** Only a cluster's only node stored its durable end outside the segment. A replicated node took the damage for a torn tail. Elections then treat it
as a possibly stale disk, but `--confirm-current` overrides that, and the operator cannot know.

**Fix.** The log has a file `EXTENT-1`, which earlier releases ignore. It is written only after the segment's sync, so a power loss never leaves it ahead.

| field | written | reveals |
| --- | --- | --- |
| the size of the last segment's file | before the acknowledgement, but only if the records have passed the stored size | every truncation |
| the durable end | once a second, by another goroutine | an erased or reverted end that is older than that |
| whether either has shown a loss | at the start, and once all replicas of the node are trusted again | the loss after further restarts |

The node keeps its store, and logs a warning. Each of its replicas counts as stale for `recover` until it has caught up. Elections are unchanged: they tolerate a stale disk already.

| rejected | why |
| --- | --- |
| [The second sync](bug-truncated-only-log-after-power-loss.md) on every node | It doubles the syncs of every write. |
| Both syncs at once | The stored end could be ahead, so `recover` would report a possible loss after a plain power loss. |
| Moving the store aside | It discards what may be the best copy, and disks that ignore syncs would empty all nodes at one power loss. |
| A longer manifest | The previous release overwrites only its first bytes, which would break the checksum. |

**Cost.** One background sync a second while the node writes. One more sync in the path of a write per recycled segment of 32 MiB, per 256 KiB of a growing one, or per write above 32 KiB that grows it.
In three runs each on a shared, busy disk, `BenchmarkLoneSync` took 252 to 329 µs before and 273 to 411 µs after, and `BenchmarkThroughput` gave 310 to 348 MB/s and 237 to 333 MB/s.
A truncation of only the padding, or a damaged `EXTENT-1`, also counts as a possible loss.

**What remains.** Damage that reverts only the records of the last second, and keeps the file's size, leaves the same disk as a power loss before their sync. So does a restored copy of the whole directory.
Only a second sync per commit would show the former, and not on a disk that drops both.

**Tests.** `TestReplicatedNodeNoticesItsTruncatedLogAfterAReboot` had been an expected failure that asked for the store to be moved aside. It now asks for the report, and for its end after the repair.
`TestRecoveryCountsNoReplicaWithATruncatedLog` covers the verdict, and `TestOpenReportsATruncatedSegment` the log. `TestOpenReportsAnErasedRecordOfTheLastSecond` is an expected failure.
