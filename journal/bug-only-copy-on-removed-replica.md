# A shard stayed stopped, or lost a key, if only a removed replica could read it

**Found by** the simulator, on 1 of 6,000 fresh seeds (80109312), and then reproduced on real processes.

**Symptom.** Shard 4 moved from node 3 to node 5, whose disk was then emptied. The leader removed that replica too, to add it again, which left two voters.
The same key then became unreadable on both. Node 3 could read it, but the shard stayed stopped.

**Causes.** The seed showed the first. The others follow from the code, and delete the last copy.

| cause | fix |
| --- | --- |
| An assembly asked only the members. | Each attempt also sends one request to every other node. Those that respond become the last sources (`nonmember_source.go`). |
| A removed replica deleted itself once all desired nodes had applied its removal, which damaged ones do too. In the seed, only the empty learner on node 5 prevented that. | It stays while the last probe response of a desired node asks for a repair. |
| A damaged leader replaced a rolled-back replica, and the first message to the new learner deleted the old checkpoint. | A damaged leader adds no learner. It could not send it a snapshot anyway. |

**Safety.** A page from a nonmember passes the same checks as one from a member: its checkpoint must be an ancestor of the target, and the range must not have changed since.
Neither check depends on membership. The other two changes only delay a step, as a node that is down or a slow leader already can. No format has changed.

**Rejected.** A leader could learn of a removed replica from its probes, without a search. But those go only to desired nodes, and a trusted replica on a desired node sends none.

**Cost.** A stopped shard sends one small message to each node about every 2 s. A removed replica keeps its disk space until its group is repaired.

**Limits.** [A later fix](bug-removed-replica-deleted-before-verification.md) covers damage that no member has found yet. A removed replica supplies no range that may have changed since its checkpoint, as in
[bug-damage-beside-lost-disk.md](bug-damage-beside-lost-disk.md).

**Tests.** `TestRemovedReplicaSuppliesTheOnlyReadableCopy` fails with `no replica serves group 0` without the first or the second change, and
`TestRolledBackReplicaSuppliesTheOnlyReadableCopy` without the third. `TestRemovedReplicaSuppliesNoChangedRange` guards against stale values.
`TestShardIsRepairedFromARemovedReplica` runs real nodes, and failed with `no replica is intact`.
They replace the test of the seed, whose schedule no longer reaches the scenario. With damage in every run, 700 seeds passed both before and after the fix.

**Wrong guess.** The first test of the third cause damaged both peers at once. The leadership then moved, and only a leader that has seen the lost entries acknowledged replaces a replica.
