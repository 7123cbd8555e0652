# An interrupted `recover` left every shard frozen beside a hung disk

**Finder.** An independent tester (a model) of `recover`.

**Symptom.** Of six nodes, one is dead and the syncs of another hang. All shards serve. After `recover --lost DEAD --timeout 60s`, none did, and a repeated command failed.
fa2d43ff had widened the exposure from the first 30 s of the freeze to 120 s.

**Causes.** A cancelled run withdrew nothing, and relied on the [takeover](recover-takeover.md). The takeover needs each survivor's answer to its revocation. That answer
included the logs, which a frozen node describes only after its writes have finished.

**Fix.**

- A revocation is answered without logs. The takeover never read them, and the answer never waited for the identity to be durable, so its proof is unchanged. This covers `kill -9`.
- At its timeout or a signal, a command that has sent no start withdraws its freeze (`Run.Interrupt`). It does so only at cluster version 4, which has no takeover.

**Tests.** `TestKilledRecoverIsUndoneBesideAHungDisk` and `TestInterruptedRecoverWithdrawsItsFreezeAtVersion4`. Both failed before. The first fix withdrew at every version, which [blocked the takeover](bug-withdrawn-freeze-blocks-the-takeover.md).

**Cost.** At version 4, the command can end up to 5 s after its timeout or the first signal.

**What remains.** A command that nobody interrupts still freezes the cluster for 2 minutes beside a hung disk, and then fails. A disk that hangs after the start needs an operator, as a survivor that stays down does (`TestClusterResumesIfADiskHangsAfterTheStartOfAGeneration`).
