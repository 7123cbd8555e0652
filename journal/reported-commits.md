# Reported commits

## Problem

Two disks of a shard return old or empty without a marker, and the third lags. The shard [resumed without their writes](bug-two-lost-disks.md), even if other nodes had seen those commits in reports.

## Choice

The metadata leader keeps the highest entry that each shard's leader has reported as committed. At cluster version 5 it replicates them once a second, and it answers each report with those that the node lacks.
An untrusted replica grants no pre-vote, not even its own, to a log that ends before that entry. After a start, it holds its pre-votes until the first response, for at most 10 s.

Raft elects only logs with every committed entry, so within the fault model the rule refuses no candidate that could have won. The terms of a new generation exceed every earlier entry,
so an accepted loss needs no reset. The evidence is in the data directories and in memory, so it cannot outlast a restore of all directories, as the commit marker does.

If a shard is lossless only by `--confirm-current`, and its source lacks the entry, `recover` ignores those confirmations for all shards, as after a proof by the audit. It also reads the [surviving metadata replicas](bug-recover-ignores-stored-commits.md).

| rejected, by reasoning | why |
| --- | --- |
| Mark a replica stale if it lacks the entry. | An intact replica may lag. Beside one empty disk, it would stop the shard after a power loss. |
| Let such a replica start no campaign. | Its requests carry the commit of a configuration change that a longer log may lack. |
| No wait after a start. | The election can finish before the first response, and makes the old disks trusted. |
| No wait if the node has a restart marker. | A second start on the old copy has one. |
| A wait without a timeout. | After the loss of the metadata group, no restarted shard would elect a leader, and `recover` would need confirmations for all. |

The first timeout was 3 s. On five processes, the metadata group took up to 2.6 s to elect a leader after three of its voters had started, which left no margin.

A leader that lacks the entry [adopts its term](bug-obsolete-reported-commit.md).

## Evidence

- `TestTwoLostDisksDoNotResumeBelowAReportedCommit` and `TestShardResumesWhenADiskWithItsReportedCommitReturns` failed before. `TestRestartedShardElectsALeaderWithoutTheMetadataGroup` checks the timeout.
- Five processes without markers, with one or two copies: `get` returned the old value before. Now the shard waits, `recover` refuses with all nodes confirmed, and serves after `--accept-data-loss`.
- On five processes, all keys were read after an upgrade from c4ec086, a rollback, a second upgrade, the finalization, and a restore into a new cluster, each with a restart of all nodes.
- Simulator seeds 91,000,001 to 91,001,000 and 92,000,001 to 92,004,000 passed with the first timeout, and 93,000,001 to 93,002,000 with the final one. They show that the rule stops no shard, not that it detects a loss.

## Cost

With more than three nodes, an election of restarted replicas follows a report. On five processes of a shared machine, the first scan of 16 shards after a restart of all nodes took 0.4 to 1.8 s, and 0.4 to 1.7 s before (10 runs each).
Without a metadata leader, such an election waits for 10 s, and [so does `recover`](bug-recover-refuses-during-held-pre-votes.md). The metadata log grows by about 12 bytes per shard and second.

## Limits

The growth and the missing metadata leader were observed. The others follow by reasoning.

- With three nodes, the metadata group is on the same disks, so its commits help only [beside a current third node](bug-copies-from-a-demotion.md).
- Copies from before the cluster had four nodes wait only if [an added node probes them](bug-copies-from-before-a-growth.md) within 0.7 s of their start.
- A copy that lacks only the last 2 s may have every reported entry.
- The metadata group may have no leader for 10 s after the start of the last voter, or may have lost the entry with the same disks. Before the finalization, a change of its leader loses the entries.
- `status` still offers `--confirm-current`, which `recover` then refuses.
