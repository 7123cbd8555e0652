# Answering without the leader's sync

## Problem

Raft commits an entry that two followers of three replicas have synced. With asynchronous storage writes, etcd's library
nevertheless releases an entry for application only once the local log has reported it stable (`applyUnstableEntries` in
`rawnode.go`). A leader whose syncs took 300 ms raised the job queue's p99 from 31 to 1,883 ms, and one whose sync hung stopped its shards.

## Options

- Only move the leadership away. Detection takes about 0.6 s, and a single slow sync still delays every request.
- Apply entries from the replica's cache, behind Raft's back. Two applied indexes would have to be reconciled.
- Chosen: a leader steps `MsgStorageAppendResp` at once. Its own `MsgAppResp` is a separate response, and still waits.

## What the wait protected

| hazard | answer |
| --- | --- |
| Raft reads a stable entry from the store, but the log serves only durable records. | The entry cache evicts no unsynced entry. Truncating the log's suffix used to drop the whole cache, and now keeps its prefix. |
| The cache grows while the disk hangs. | Above the cache limit, the leader waits for its sync again. |
| A checkpoint is ahead of the log after a crash. | A candidate wins only with its own durable vote, and a leader only appends. The surviving log is a prefix of the checkpointed one, and loading skips it. A follower's log could keep replaced entries, so followers still wait. |
| A restart returns to an earlier configuration. | The leader waits for its sync while its own configuration change is unapplied. |

No new state arises in the protocol: followers could already commit and apply entries that the leader had not synced.

## Result

In the simulator, the slowest transaction after a sync hangs took 45 ms (median of 12 runs, worst 55), against 619 ms (worst 774) with
leadership transfers alone. With this change alone and no transfer, it took 40 ms. The leadership still moves, because checkpoints and
cold reads need the same disk. The healthy p99 was 31 to 33 ms either way.
