# A shard far above the mean size overfilled the node that received it

**Found by** the developers, as a limit of [the rule that keeps a target above its reserve](bug-replacement-fills-the-survivors.md), and reproduced in tests.

**Symptom.** Placement assigned a shard to a node that had room only for one of the mean size. Below its reserve, all shards of that node refuse new data.

**Cause.** Nodes reported only the size of all their files.

**Fix.** Every 10 s, a node sums its tables by replica, and its reports carry the result. Placement takes the largest replica of a shard, or the mean if that is larger.
The fields are only sent, so they need no cluster version.

**Cost.** One listing of the tables every 10 s, off the event loops. A size includes the garbage that awaits a compaction, so a shard can wait although its copy would fit.
Data that is only in the log counts through the margin for the log. Replicas on nodes of the previous release count as the mean.

**Tests.** `TestReplacementSkipsANodeWithoutRoomForALargeShard` runs whole nodes on simulated disks, and `TestLargeShardsOverfillNoTarget` only placement. Both failed without the fix.
