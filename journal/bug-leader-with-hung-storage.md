# A leader with a hung table sync kept leading

**Found by** an independent tester (a model) of disk faults, who also suspected a hung cold read.

**How it showed.** While syncs of tables blocked on a leader, commits fell from 100 a second to 0 until the sync returned. `status` said healthy.

**Cause.** The blocked flush kept checkpoints from ending, so the state machine stayed full and applied nothing. The health monitor measured only
loops, log syncs and round trips, and took the wait for load.

**Fix.** Each replica times its progress, whatever it waits for: committed entries that are not applied, and work outside the loop, such as a read of the disk.
After 30 ticks its node has the new condition `BLOCKED`, which ranks below `SLOW`, so the existing transfers, cooldown and election order apply. A follower blocks its
node too, which usually happens before a leader on it stalls. Under the same fault, the commit rate stayed between 85 and 105 a second.

**Cost.** A disk that stalls a replica for 3 s under load now causes transfers and a cooldown. Leaderships stay where all replicas are blocked; `status` then exits with 4.

**Test.** `TestLeaderThatAppliesNothingIsReplaced`, `TestLeaderWithHungReadIsReplaced`, `TestLeadershipStaysWhileAllReplicasAreBlocked`, `TestRepeatedShortStallsBlockNoNode`.
