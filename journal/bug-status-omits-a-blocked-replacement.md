# `status` did not say why a dead node kept its replicas

**Found by** an independent tester (a model) of storage, in the fix of [the replacement that filled the survivors](bug-replacement-fills-the-survivors.md).

**Symptom.** One of four nodes died, and its shards fit no survivor. They kept two replicas indefinitely, while `status` printed the same text as at the start of the outage and advised `node remove`, which needs the same space.

**Cause.** `status` asked placement only about draining members.

**Fix.** It also lists the groups with a member that is down, if a spare node is live but none has room. It does so before `--replace-after` has passed, when the operator can still add space in time. No cost at run time beyond a second layout per status.

**Tests.** `TestStatusNamesAReplacementThatFitsNoDisk` failed without the fix. `TestStatusDoesNotBlameDisksForAMissingSpareNode` covers a cluster of three.

## After `recover`

**Found by** an independent tester (a model) of the operator's tools. `recover --lost` removes the dead member from the map, so its shards only lacked a replica, and `status` advised waiting for it indefinitely.
The check now covers a missing replica too. `TestStatusNamesAMissingReplicaThatFitsNoDisk` failed without that.
