# The log for a dead follower kept the survivors below their reserve

**Found by** an independent tester (a model) of storage.

**Symptom.** Four nodes were about 25% above their reserve. One died and was not replaced, and clients overwrote 30 MB. The idle survivors then stayed about 15 MiB below their reserve, and refused 100 of 100 inserts.

**Cause.** A leader keeps up to twice its log limit for a follower that lacks entries. The log counts as used space and in the reserve, and only further writes move its start.

**Fix.** A leader below its reserve keeps no extra log for an unreachable follower. The same scenario then refused no insert, though it ended only 1 to 10 MiB above the reserve (two runs). Without the death, the tester measured 15 MiB; the difference was not analyzed.

**Cost.** In a full cluster, a node that returns needs a snapshot after missing one log retention instead of at least two. The snapshot waits until it fits beside the old data.

**Test.** `TestLeaderBelowItsReserveKeepsNoExtraLogForADeadFollower` failed with 7744 retained bytes at a retention of 2000.
