# `recover` counted a confirmed survivor whose log had lost its synced end

**Found by** an independent tester (a model) of the fixes to `recover`.

**Symptom.** One node lags, one is lost, and the third reboots with a truncated last segment. The operator confirms it truthfully. `recover` reported no loss, and about 100 of 200 writes were gone.

**Cause.** Only a cluster's only node stored its durable end outside the segment. A replicated node took the damage for a torn tail. Elections then treat it
as a possibly stale disk, but `--confirm-current` overrides that, and the operator cannot know.

**Fix.** The log has a file `EXTENT-1`, which earlier releases ignore. It holds the durable end, and whether that has shown a loss. It is synced after the segment, so a power loss
never leaves it ahead, and before the acknowledgement, so it covers every acknowledged record. A cluster's only node syncs [its manifest](bug-truncated-only-log-after-power-loss.md) instead.

The node keeps its store, and logs a warning. Each of its replicas counts as stale for `recover` until it has caught up.

**The first fix was too weak.** It stored only the file's size before the acknowledgement, and the end once a second. Damage that erased the records of the last second and kept the
size went unnoticed. The size and the background writer are gone, and their 16 bytes are reserved. A truncation of only the padding no longer counts as a loss.

| rejected | why |
| --- | --- |
| Both syncs at once | A power loss could keep the end and drop the records. That is the disk after the damage, so a plain power loss of all nodes would need `--accept-data-loss`. |
| The second sync in its own goroutine, beside the next group's first | Measured below: no faster, because it halves the groups and doubles the syncs. |
| Moving the store aside | It discards what may be the best copy, and disks that ignore syncs would empty all nodes at one power loss. |
| A longer manifest | The previous release overwrites only its first bytes, which would break the checksum. |

**Cost.** Two syncs per group of commits instead of one. A slow disk therefore reaches each limit on the duration of a log sync at half its former latency.
These are medians and ranges of three alternating runs on a shared, busy disk. `bench claim` ran for 4 s against 3 nodes with 8 shards, all on 3 CPUs.

| | one sync | two in sequence (chosen) | two in a pipeline |
| --- | --- | --- | --- |
| `BenchmarkLoneSync`, µs | 116 (115 to 170) | 253 (214 to 319) | 337 (255 to 371) |
| 1 worker, p50 in ms | 1.30 (1.22 to 1.49) | 1.85 (1.42 to 4.06) | 1.92 (1.88 to 2.01) |
| 256 workers, txn/s | 11,789 (10,586 to 12,001) | 11,260 (6,584 to 11,744) | 7,547 (6,956 to 9,779) |
| 256 workers, p99 in ms | 43 (42 to 46) | 75 (62 to 97) | 73 (49 to 92) |

**What remains.** A disk that drops both synced writes, or a restored copy of the whole directory, leaves no evidence in the directory. Only the restart markers can reveal those.
The first is outside the promises, since docs/operations.md requires a disk that honors `fsync`. After a power loss, such a disk is byte for byte an old copy, so the tests of old copies cover it: a shard tolerates one, and two, or one
on a single node, are known issues. Confirming its node is a false confirmation that the operator may be unable to recognize.
A damaged `EXTENT-1` counts as a possible loss.

**A wrong lead: the report of a loss never ends.** After damage to `EXTENT-1` of real nodes, the stored flag was 0 again within a second in clusters of 1, 2, 3 and 5 nodes, and after a `recover`.
It stays set while a replica of the node is untrusted, as without a quorum, and ends when the peers return.

**Tests.** `TestReplicatedNodeNoticesItsTruncatedLogAfterAReboot` had been an expected failure that asked for the store to be moved aside. It now asks for the report, and for its end after the repair.
`TestRecoveryCountsNoReplicaWithATruncatedLog` covers the verdict. `TestOpenReportsATruncatedSegment` and `TestOpenReportsAnErasedRecordOfTheLastSecond`, which failed before the second fix, cover the log.
`TestPowerLossDuringAnySyncReportsNoLoss` checks the order of the syncs. `TestLogSyncsTwicePerGroup` replaces `TestExtentIsSyncedOncePerPadding`.
