# A shard waits for a dead node after a second fault (open)

**Found by** the design of [demotion](continuous-trust.md), as its limit.

**How it shows.** A shard of three replicas has no leader while two of them run. In one case, its leader restarts 1 s after another node's crash, or 30 s after another node's disk has hung. In the other, a partitioned node is demoted, and a voter dies before its promotion. The shard resumes when the dead node returns. A restart of the healthy follower beside the hung disk did not stop it.

**Cause.** A restarted voter may have an old disk, so an election needs both other voters until the dead one is demoted: after 2.8 s, or a minute for a hung disk. After a demotion, the majority is both remaining voters.

**Tests.** `TestGroupResumesAfterARestartBeforeADemotion` and `TestDemotedVoterReturnsInPlaceOfADeadOne` are expected failures. A pause in place of the restart, and a stop of all nodes during a promotion, have no such test. No fix was attempted in this release.
