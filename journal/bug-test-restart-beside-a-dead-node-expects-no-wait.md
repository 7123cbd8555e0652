# The black-box fault `restartBesideDeadNode` expected what the previous release did

**Found by** an independent tester (a model) of the tests that fail by chance.

**Symptom.** `TestManyClientsHistory` failed in 3 of 4 runs on an idle machine, and never on a busy one. A history started faults for 8 s,
and only a fast run reached the fifth.

**Cause.** The fault restarted a node at most 2 s after another's death, and required every shard to serve. Since
[continuous trust](continuous-trust.md), such a shard waits for the dead node, as the manual says: the restarted node may be a stale copy,
and the dead one may have the only other copy of a write.

**Why the system stays.** Until the leader has committed the demotion, the dead node and the restarted one may have committed entries that the third lacks.
A restart and a rollback leave the two survivors with the same bytes, so serving in one case loses writes in the other.

**The replacement.** `restartBeforeDemotion` keeps the timing. It requires that `status` advises starting the dead node, or that the shards commit and have demoted it.
The history then checks that nothing is lost after its return. `restartAfterDemotion` waits until the status shows the demotion, and keeps the old requirement.
With the slow tests, each history now applies every fault of its list.

A sleep of 12 s before the restart also passes, but never runs the early restart, and asserts nothing about it.

**Review.** An independent tester (a model) found that the first version also accepted the advice after a completed demotion, where it appears briefly. The shards must now commit in that case.
The fault cannot tell a commit before the demotion from a late report of it. `TestOldDiskIsNotTrusted` and the reverted disks of the same history guard that rule.
