# `recover` cannot end the outage of an unreadable metadata group (open)

**Found by** a fixer of [damage to both copies of a checkpoint](bug-damage-to-both-copies-of-a-checkpoint.md), in the simulator.

**Symptom.** With both copies of the metadata group's checkpoint damaged on every node, `recover` waits until its timeout. `status` advises the restore of a backup, although every shard is intact.

**Cause.** The plan restarts the group from a damaged replica.

**Failed attempt: 152f07ba, reverted.** If the group's replicas were a trusted quorum without a readable copy, the plan treated them as lost, deleted them, and created an empty group.
Its argument was that `skipLostAllocations` passes the lost timestamps. That skip is a constant on top of the map's `OracleFloor`, which did not follow the oracle, and the lost entries were all of the cluster's life.

An independent tester (a model) of the fixes advanced the oracle by 5 x 2^50, which is 190 to 320 days at 400,000 transactions per second. `recover` reported no loss, the oracle restarted below
acknowledged commits, and 6 of 6 reads returned overwritten values. The attempt's tests used only young clusters. A loss is worse than this outage.

Its test under random faults also accepted any run whose joined error contained a refused loss, and so discarded that run's history check.

**Why the attempt was not repaired.** It promised no loss, so it needs a bound on every issued timestamp, and no readable state has one:

- A shard's lease covers only the timestamps that the shard has seen, and its record floor trails the oracle for as long as a pin lasts.
- A floor in the map that follows the oracle is a bound only if a survivor's map is recent. The oracle does not wait for the nodes to store it.

**Left to try.** Let the oracle reserve only below a ceiling that a quorum of the group's nodes has stored outside the group, and rebuild from the highest ceiling of a trusted quorum.
The reverted commit has the rest: a log that starts above all earlier ones, so that no replica ID is reused, and a second voter, without which 4 of 500 seeds lost the group again.

**Test.** `TestMetadataGroupWithoutAReadableCheckpointRecovers` is an expected failure.
