# A copy to a second voter blocked `recover`, or hid damage

These were regressions of [the second voter](bug-only-voter-needs-recover.md), which no release had. It is undone.

**Found by** its author (a model), and after two repairs by an independent tester (a model) of those.

**Cause.** The copy is optional, but a group of two voters commits nothing without it, and no shard reopens until all groups have committed.

| commit | attempt | failure |
| --- | --- | --- |
| 50d21681 | Add an empty voter, for up to 1 GiB of checkpoints per node. | Damage, a dead recipient, a full disk or a slow link kept all shards closed. |
| c0f5d89f | Detect damage during the copy. | It missed the other three causes. |
| ec73a4d1 | After 30 s, start a fallback: another generation without empty voters. | The two below. |

1. **No bound.** A copy is a checkpoint and the log since, and the budget counted only the first. A log of 110 MB filled the recipient's disk. Once the recipient had the checkpoint, the fallback kept it
   as a voter, so on a slow link too, all shards stayed closed until the command's timeout.
2. **A false success.** The fallback ignored damage that the copy had found. The command printed "no acknowledged write is lost", with a third of the keys unreadable and the only good copy on a lost node.

## Fix

The second voter and the fallback are removed. The old bug is an outage that needs another fault and ends with another command. A third repair would have had to drop a voter that has data,
which needs a new argument that it has acknowledged nothing that the source lacks, and would still have closed all shards for 30 s. It was not attempted.

Two parts stay. The check of c0f5d89f also covers a lagging voter that needs a snapshot from a damaged source. `buildStoredMap` of ec73a4d1 fixes another bug.

**Cost.** A single voter that restarts needs another `recover` again.

**Tests.** `TestRecoverWaitsForNoCopyToAnEmptyNode` failed before, for a blocked snapshot and a blocked log. `TestRecoverNamesTheDamageThatItsSnapshotFinds` fails without the check of c0f5d89f.
The tester's scripts for the full disk and the slow link pass, in one run each.

## Open: damage that nothing has read

The tester's script for the second failure still fails. The command now ends before anything has read the damaged table, as it did before the second voter, so it reports no loss.
`status` shows the damage once the new learner's snapshot finds it, and wrongly advises waiting for an intact replica. `TestRecoverReportsNoSuccessBesideUnreadDamage` is an expected failure.

**Left to try.** Before the freeze, have each group's source run `Engine.VerifySpace` if no second current replica survives, and wait for it in the inspection.
The existing verdict for known damage then applies. It needs a field in the protocol, and delays the command by one read of those shards.
