# A process that a lagging node had never heard could lose any time

**Found by** the analysis of [a restored follower](bug-restored-follower-elects-a-lagging-leader.md), as its one case without a bound. A reviewer (a model) proposed a fix, and a test showed the loss.

**How it showed.** The link between the followers V and C is blocked, and one of them restarts and rejoins. C is cut off, V is snapshotted, and commits a write with the leader, which dies.
A minute later V is restored with a clock that continues, and the links heal. V and C elected a leader without the write.

**Cause.** Only a peer that had heard a process could tell it that its clock had lost time. C took V's first message, from after the restore, as its baseline.

**Fix.** A leader passes on its bounds for the clocks of the other members: in the probe and the response of each rejoin, and in one heartbeat per tick. The first direct message of a
process is compared with that bound. A node that becomes trusted gets the response, and a majority gets the probe, so C has the bound before V and C are both trusted.
A bound that is passed on is still a lower bound, so no delay interrupts anybody. It has the tolerance twice, and so shows a loss of about 200 ms instead of 100.

**Rejected**, by reasoning: the reviewer's rule, to distrust a process that was first heard after the last message of a leader. A heartbeat that the partition has delayed defeats it, and a leader's crash
directly after a restart or after the repair of a link would stop the shard.

**Cost.** About 15 bytes per other member in those messages. Nothing is stored, and version 4 ignores the field, so a leader of that version gives no protection.

**Tests.** All 8 cases of `TestRestoredFollowerThatALaggingNodeHasNeverHeardElectsNoLeaderWithIt` failed before. `TestFollowersThatHaveNeverHeardEachOtherElectALeader` is the control.
