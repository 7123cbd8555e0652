# A shard stopped although each key had an intact copy

**Found by** the simulator (one damaged replica beside a lost or rolled-back disk, while the third lags), and by the author of `table-damage.md` (all replicas damaged, in different blocks).
**Fixed in part.**

**Cause.** Only a whole, intact checkpoint could repair a replica. The damaged leader sent no snapshot, and a peer behind its log never caught up.

**First fix.** Replay also indexes the retained entries that lead up to the checkpoint (`internal/multiraft/log_prefix.go`), so a restart no longer shortens a log.
With damage and lost disks in every run, that reduced the seeds that did not recover only from 53 to 51 of 1,500.

**Fix.** A damaged leader assembles a checkpoint from the readable ranges of all replicas (`internal/multiraft/assembly.go`), and installs it like a repairing snapshot.

| obstacle | solution |
| --- | --- |
| Stored keys differ between replicas: undo addresses, deferred items and outcome blocks depend on the timing of checkpoints. | The unit is a logical record: a key with its versions, an outcome, or the header (`internal/mvcc/export.go`). |
| The checkpoints are at different indexes. | The target is the latest. A damaged replica reopens its state machine, and applies its log exactly to that index (`replay.go`). |
| A lagging replica lacks those entries, and its copy of a range may be stale. | Each checkpoint stores an upper bound of the last change of each key, in at most 256 ranges. An earlier checkpoint supplies only ranges that have not changed since. |

The changes are recorded at each write. The writes of a checkpoint, or Pebble's sequence numbers, would miss a key that was deleted before it was stored, and a lagging replica would bring it back.
The first replay remembered only its last target. It ends the leadership, so each new leader requested the same replays again; the simulator found that loop.

**Cost.** A write takes about 75 ns longer to apply, or 310 ns if its keys ascend (measured on an overloaded machine). An assembly needs the disk space of a snapshot,
and holds all retained versions of one key in memory. On real nodes, one of about 135 MB took 14 s, with one chunk in flight.

**Tests.** `TestReplicasDamagedInDifferentBlocksRecover` and `TestDamagedReplicaBesideRolledBackDiskRecovers` failed with `no replica serves group 0`.
`TestDamagedReplicasApplyTheirLogsToSupplyChangedRange` fails without the replay, and `TestEarlierCheckpointSuppliesNoChangedRange` without the check of the changes.
`TestRecordsOfDamagedAndIntactReplicaCombine` and `TestUnchangedRecordsOfEarlierCheckpointAreCurrent` compare combined stores with the model. `TestShardDamagedOnEveryNodeIsRepaired` runs real nodes, and without the assembly failed with `timeout after 1m30s waiting until ... is replaced`.

The simulator now combines damage with all other faults, and damages several replicas. With damage in each of 2,000 seeds, 493 began an assembly, and none failed a check.
In 126, some range was unreadable in the latest checkpoints, and the group stayed stopped until the simulator ended the damage.

**Still open.** The shard stays stopped, and serves nothing wrong, if the damaged range of the latest checkpoint may have changed and no other replica can apply its log up to it:

- Its entries read its own damaged data, or its manifest or deferred items are damaged. Real nodes showed this with random adds to 200,000 counters, after `kill -9` and one flipped bit each.
  Whether an add is accepted depends on the unreadable value, and only a later state of that value is available. Expected failure: `TestDamagedReplicasWhoseLogsNeedTheirDamagedValuesRecover`.
- It lacks the entries, and the range is unchanged, but the bound does not show that. In 6 of 1,000 seeds with damage, a group stayed stopped although other replicas had equal records; one of them was the loop above.

**A failed idea for the first case.** A replica with an earlier checkpoint could repair that checkpoint from a later one, whose changes show which ranges are still the same, and then apply its log.
That is unsafe, because garbage collection is not a change. In a trial with the exporter and importer, a key was written at 10, and the checkpoints had the safe points 5 and 20.
`ChangedSince(key, 7)` was true in the original and false in the repaired checkpoint, so the replica would accept a logged prewrite that its peers had refused. It would not help with changed counters either.

**Rejected, without a trial.** After a failure, the assembly could take an earlier checkpoint as its target, repair it from checkpoints that are no later, and then apply the log. That is safe, and should pass the test, whose damaged values never change.
It would not repair changed counters, which are the case seen on real nodes. And only a leader whose own checkpoint is no later could install the result, so the leadership would have to follow the target.

**Not built.** A replica could skip the commands that need its damage, as an only replica does, and export the rest of its state at the target. That needs a checkpoint that is never stored,
a safe point that skipped locks still hold back, and unknown ranges for versions, outcomes and lock values. Each transaction with an unknown key also makes its other keys unknown, so it would not always suffice.
