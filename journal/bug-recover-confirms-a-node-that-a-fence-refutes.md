# `recover` proposed, and accepted, the confirmation of a node that it knew to be an old copy

**Found by** a reviewer (a model), who noticed that `status` suggests `--confirm-current` for provably stale nodes.

**Symptom.** A node ran on an old copy without a marker. Fences of shards 5 and 7 proved that. The refusal still asked to confirm the node, and with the flag, shard 1 reopened without an acknowledged write and without a report.

**Cause.** Evidence overrode a confirmation for one replica, although the flag is a statement about a disk.

**Fix.** A member whose log ends before a fence that all members have acknowledged voids the confirmation of its node for all shards. The refusal no longer names that node.
A removed replica proves nothing, and neither does an unfinished rebuild, which every new learner has.

**Cost.** The other shards of such a node need `--accept-data-loss`, even if nothing was written to them.

**`status`** still advised that confirmation at first. A replica without a leader now reports its fence and its members, so `status` applies the same comparison. It omits the node from `--confirm-current`,
and prints the command that accepts the loss. Nodes of the previous release report no fence.

**Not changed.** A restart marker counts only for the groups in which it is ahead.

**Test.** `TestFenceOfAnotherShardRefutesTheConfirmationOfANode` failed before.
