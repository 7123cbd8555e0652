# An old copy with an unfinished rebuild refuted no confirmation

**Found by** a reviewer (a model), by reading [the fix that had caused it](bug-learner-refutes-a-confirmation.md). No release had it. It was reproduced on simulated nodes only.

**How it showed.** A node's directory was copied while its learners caught up. They finished, and acknowledged their fences. The node returned on that copy without a marker, and was wrongly named in `--confirm-current`.
Those fences proved the copy old, but `recover` took another shard of the node for lossless, although it lacked an acknowledged write.

**Cause.** Every unfinished rebuild was exempt from the proof. Only a member that was added after the fence can lack it without a loss.

**Fix.** A replica ID contains the index of the entry that added it, so `IsRolledBack` exempts a rebuild only if that index is above the fence's. `recover` and `status` share that function.

**Cost.** An empty voter that has kept its ID refutes the confirmation of its node again, until it has caught up. Such a node does not meet the condition of the flag.

**Not covered,** by reasoning:

- The fence of an election has the index 0, so it proves nothing about the unfinished rebuild of an added member. That breaks no promise: such a replica never counts as intact, so all that is missing is evidence against the node's other replicas.
  Those count only if the operator confirms a node that was restored from a copy, which the flag's documented condition forbids, with the warning that an old copy may leave no evidence.
  Counting that fence regardless would bring back [the false refusal](bug-learner-refutes-a-confirmation.md) for every learner that was added after the election.
- A leader that replaces a stale replica deletes the evidence with its log. That was the lead's first reading, and did not depend on the exemption. [Reported commits](reported-commits.md) cover it while the metadata group has a leader.

**Test.** `TestCopyOfAnUnfinishedRebuildRefutesTheConfirmationOfItsNode` failed before.
