# Replicas stay different after a committed fork

**Found by** a model that read the limits in [forked-terms.md](forked-terms.md). A test then showed it.

**How it showed.** A restored leader and a lagging follower committed entries under the indexes of others that the third replica had applied. That replica then followed the group with other values, and nothing reported it.

**Cause.** Checksums were compared only for uncommitted entries, and a rejoin compared only terms.

**Fix.** A follower that finds other content in a committed entry becomes recovering. Its rejoin request has the checksums, so the leader replaces it. That does not return the lost write, which is
[beyond the fault model](bug-restored-follower-elects-a-lagging-leader.md), but all replicas give the same answers. If two of three replicas differ from the leader, it can replace neither, and the group waits. That case is reasoned.

**The 16 checksums** are no limit for an uncommitted fork, which the proposal window bounds, and which can no longer grow on a follower that has the original. A committed fork escapes only if the last 16 entries
of the shorter branch are equal in both. A leader that has truncated them sends a snapshot. A damaged leader that has restarted cannot, and compares only the entries that it knows. That takes a restore and damage together, and [is open](bug-damaged-leader-accepts-a-fork.md).

**Test.** `TestReplicaThatHasCommittedOtherEntriesIsReplaced` failed before, with forks of 2 and 32 entries.

**Cost.** A snapshot for the replaced replica.
