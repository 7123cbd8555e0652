# Syncs of 1.5 s stopped cross-shard commits

**Found by** an independent tester (a model) of the fixes. It is a regression of the [second sync](bug-truncated-log-of-a-confirmed-survivor.md).

**Symptom.** With syncs of 1.5 s on all nodes, or on one while another was stopped, 0 or 1 of 8 transactions committed. The previous release committed all.

**Cause.** A record waits for the log's current group and for its own, which is now 4 syncs. A router fails a request after 5 s without a response, and a leader
reported progress only for a large entry. Each attempt was aborted while its prewrite was being synced, and each rerun met the same timeout.

**Fix.** An entry also counts as in transit for twice the latency of an entry that took a second or more: the shard's previous one, or a recent one of another shard that the node leads. Its waiters get `QUEUED`, as for a large entry.
No timeout is longer: a quorum that hangs after fast entries still fails its requests after 5 s.

| rejected | why |
| --- | --- |
| `QUEUED` until a sync counts as hung | Each request to a hung quorum would take 15 s instead of 5. |
| Record and extent in one sync, or in two at once | Neither orders them. A power loss could keep the extent and drop the record, and that disk equals one whose acknowledged record was erased. |
| The same, with a copy of the latest group in the extent | It would be sound, because the copy repairs either case. It writes each byte twice, and needs a new format and a new path of recovery. Not attempted. |

**First attempt.** Each shard learned only from its own entries. Most transactions then lost an attempt and an abort per step, and took 30 to 40 s instead of 19 to 25.

**Cost.** A leader with an entry in flight has a timer of 0.5 s. The first slow entry of a node may still cost an attempt. A quorum that hangs after a slow entry holds its requests for up to a minute longer.
A commit still takes 12 to 16 syncs under load, 17 to 25 s at 1.5 s, so such disks need a longer `--timeout` than the default.

**Second cause.** Among equally slow disks, a node passed for slow and transferred its leaderships, which stopped those shards for about 20 s. The reference of package health covers 2 s, so a peer
in its third second of a sync contributed 2.2 s, although its previous sync had taken 3 to 6. A sync in progress now also contributes the duration of the one just before it.
That only raises the reference, and only until the sync ends. In three runs of the tester's load, 70 of 70 transactions then committed within 45 s, against 9 of 13 in one run before.

**What remains.** A node that is slower than its peers transfers its leaderships even if the quorum needs its disk. At 1.5 s, that stops those shards for about 15 s, once. Beside a stopped node, 11 of 13 transactions committed within 45 s before the second fix, and 16 of 16 after it.
That was [fixed later](bug-slow-leader-transfers-although-the-quorum-needs-its-disk.md).

**Tests.** `TestCrossShardCommitsFinishIfALogWriteOutlastsTheRequestTimeout`, whose six cases failed before, `TestRequestsAreKeptAliveForTwiceTheLatencyOfASlowEntry` and `TestSlowEntryOfAnotherShardKeepsRequestsAliveOnlyWhileItIsRecent`.
`TestSyncsThatOutlastTheWindowAreComparedWhole` covers the second cause.
