# `recover` could not end the outage of an unreadable metadata group

**Found by** a fixer of [damage to both copies of a checkpoint](bug-damage-to-both-copies-of-a-checkpoint.md), in the simulator.

**Symptom.** With both copies of the metadata group's checkpoint damaged on every node, `recover` waited until its timeout. `status` advised the restore of a backup, although every shard was intact.

**Cause.** The plan restarted the group from a damaged replica. It already created a new group if no replica survived, from the nodes' maps and the shards' records.

**Fix.** If the group's surviving replicas are a trusted quorum and no voter has a readable copy, the plan treats them as lost (`planReplacement`). Without that quorum they could not combine their copies,
so they first get a generation in which to try; a repeated command then replaces them. A fallback never replaces the group. It needs cluster version 5, because an earlier node refuses the plan.

**Safety.** The result is that of a recovery without any replica of the group: it holds no data of applications, and `skipLostAllocations` passes its timestamps and node IDs.
The new log starts above all earlier ones, so no replica ID is reused. A node accepts a restart without data beside a log only for this group, and only with such an ID.

**Failed attempt.** The first version gave the new group one voter, since every other node had an earlier replica. Under random faults, 4 of 500 seeds then lost the group again, or stopped after a restart of that node.
A second voter now replaces an earlier replica. Of those 500 seeds, one still failed: a disk of a two-node cluster was wiped during the command, whose repetition rightly refused a possible loss. The test accepts that refusal.

**Cost.** The recovery skips 2^51 more timestamps and 256 node IDs, also if an only replica could still read one copy. The earlier replicas are deleted, even if their damage was transient.

**Limit.** The cluster does not resume without the command. Skipping timestamps and closing the shards is not a step that a node should take on a read error.

**Tests.** `TestRecoverReplacesAnUnreadableMetadataGroup` runs in the simulator, where it failed with `the recovery is unfinished`, and on real nodes. `TestMetadataGroupIsReplacedUnderRandomFaults` checks the history; `-replacement-seeds N` runs more seeds.
