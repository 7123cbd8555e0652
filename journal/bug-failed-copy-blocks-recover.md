# A failed copy to a second voter blocked `recover`

**Found by** the author (a model) of [the second voter](bug-only-voter-needs-recover.md), as its gaps. They were regressions.

**Symptom.** A shard whose copy found damage stayed closed. If the copy of the metadata group found damage, or a recipient died or filled its disk, the command waited until it was interrupted, with all shards closed.
A slow link kept them closed for as long as 1 GiB took.

**Cause.** The copy is optional, but a group of two voters commits nothing without it, and the plan could not be changed after the start.

## Fix

If the seal still waits for such a group after 30 s, the command starts a fallback: another run, which adds no voter. A finished copy has data by then, and stays a voter.
That is a repeated command, with its own inspection, freeze and verdict, so no rule of Raft changes. It retires no node, keeps a confirmation only for a process that has not restarted,
and refuses to make another shard lossy, because the operator's flags predate any later failure. Damage that only the copy has found does not count against its shard, which would have reopened without the copy.

The fallback needs every survivor. If it cannot start, the command reopens the shards that have a leader, and names the cause. A takeover reopens the others when the node returns, if that loses nothing.
If the metadata group has no leader, nothing can serve, and the command fails with the node to start or to add to `--lost`.

| option | verdict |
| --- | --- |
| A detector for each cause. | The first version had one for damage, and missed three causes. One timeout covers all, and bounds the outage. |
| Let the leader drop the empty voter. | A restored copy of the leader could do that too, after the group has grown. |
| Add a learner, and wait for its promotion. | A restart during the wait is the original bug. |
| Verify the source before the start. | It foresees no failure of the recipient. |

**The first attempt failed for damage.** Beside a second voter, the source closed its state machine, and its replay as the only voter needed the damaged table. It now keeps the machine open until it applies
an entry of an elected leader, before which it serves nothing.

## Review of the empty voter

It elects no stale leader. A group commits nothing in the generation without it, so it has every such commit, and until then the source's log is the plan's. A copy of the source from before the start has an earlier generation.
The next plan ignores a replica without data, and takes one with an unfinished rebuild for stale. A snapshot that names the voter contains the source's whole log.

## Cost and limits

A failed copy keeps all shards closed for 30 s. A source that restarts before the fallback replays its log, and its shard stays closed if that needs the damage.
A voter of a group of two that dies after the seal still blocks the command, as it did before there were empty voters.

**Tests.** `TestDamageThatACopyFindsKeepsNoShardClosed` replaces a test that expected the closed shard. It failed before, as did the tests in `internal/node/failed_copy_test.go`.
