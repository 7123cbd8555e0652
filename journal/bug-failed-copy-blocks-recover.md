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

## Damage that nothing has read

After that removal, the tester's script for the second failure still failed. The plan counts a replica as readable until a read or a scrub finds its damage, so the command reported no loss
and advised replacing the node with the only good copy.

**Fix.** After the recovery has finished, the node of each shard's only readable copy runs `Engine.VerifySpace`, and the command polls it (`VerifyShardsRequest`). Damage, 30 s without an answer or the command's
timeout end it with exit code 1, the shards, and the advice to keep the lost nodes' directories. A dry run, a node of c4ec086 and a node that no longer has the replica verify nothing: the command succeeds, and names
those shards as unchecked. The request is only sent, and only to a node that supports cluster version 5, so it is not gated.

**Why after the shards reopen.** Before the freeze, the operator could still bring the lost node back. But the outage would last for a read of all those shards at under 100 MiB/s, and above 60 GB per node
the default timeout would end every run. The price is that the lost node is retired by then. It exits on contact with the cluster, so the repair from removed replicas cannot use it, and the operator has to copy the keys.

**Cost.** The command returns later by that read. The shards serve meanwhile.

**Tests.** `TestRecoverReportsNoSuccessBesideUnreadDamage` was the expected failure. `TestRecoverReportsAnOnlyCopyWhoseNodeStopsAnswering` is new, and `TestUnreadDamageOfAnOnlyReplicaKeepsNoShardClosed` now expects the error.
The tester's script and its control pass. In the same scenario on real processes, the retired directory, recovered in isolation, returned 30 of 30 keys, and writing those keys to the cluster made them readable.
A survivor of c4ec086 gave exit code 0 and the warning.

## A repeated command, two copies and the metadata group

**Found by** the author (a model) of the verification, as its limits.

**Symptom.** After exit code 1, or an interruption of the verification, a repeated command succeeded. Two damaged copies and a damaged metadata group gave a success at once.
`status` advised waiting for an intact replica, and starting the retired nodes on empty directories.

**Cause.** The verification was a step of the run that reopens the shards, for exactly one copy. `status` counted an empty replica, which only awaits a snapshot, as intact.

**Fix.** A run with nothing to recover plans from its inspections too, if the cluster has ever been recovered, and verifies without a change. That needs no stored state, and also covers a
recovery that a takeover has finished. Each group with fewer than three readable copies needs one that is read without damage. The copies are read one after another, spread over the nodes, since one suffices for a repair.

**Cost.** The most common recovery, of three nodes with one lost, now reads half of the data on each survivor before it returns.

**Tests.** `TestRepeatedRecoverReportsNoSuccessBesideADamagedOnlyCopy`, `TestRepeatedRecoverResumesAnInterruptedVerification` and `TestRecoverNeedsOneIntactCopyOfTwo` failed before.
`TestUnreadDamageOfAnOnlyReplicaKeepsNoShardClosed` now expects the error for the metadata group too. On real processes, one run each: a damaged only copy gave exit code 1 three times,
two damaged copies gave 1 and then 2, and one damaged copy of two gave 0.

**Limits.** A group with three surviving copies is not read: it has all the redundancy of a healthy cluster, and the scrub covers it.
