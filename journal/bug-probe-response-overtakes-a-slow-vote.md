# A probe response that overtook a slow vote restarted the election

**Found by** the simulator's test of [commits at slow syncs](bug-slow-syncs-stop-cross-shard-commits.md).

**Symptom.** Beside a needed voter whose log writes took 6 s, a candidate started a new term every 6 s for over a minute.

**Cause.** An [overdue candidate](bug-slow-sync-elections-never-converge.md) probes the voters at each tick, and abandons its term once they have answered. That assumed that the
vote arrives first. One sync releases the vote and dozens of responses, and the simulator's network reorders them. One TCP connection does not, and it was not seen on real nodes.

**Fix.** The candidate waits a fifth of a heartbeat interval before it abandons the term. That only delays a campaign.

**Cost.** 20 ms after a split or lost vote.

**What remains.** Failover is slow at slow syncs for another reason: the vote, the leader's first entry, a demotion, the lease and the three steps of a commit each take a log write of up to 4 syncs.
On 3 real nodes with syncs of 3 s, the shards had leaders 12 s after the metadata leader's node was killed, the metadata group after 30 s, and the first cross-shard commit ended after 108 s, in one run.

**Tests.** `TestFailoverBesideASlowVoterTakesFewSyncs`, whose three cases failed before. `TestCommitFollowsAFailoverWithinAMinuteAtSyncsOfThreeSeconds` is an expected failure.
