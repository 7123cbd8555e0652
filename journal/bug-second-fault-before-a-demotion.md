# A shard waits for a dead node after a second fault (open)

**Found by** the design of [demotion](continuous-trust.md), as its limit.

**How it shows.** A shard of three replicas has no leader while two of them run. In one case, its leader restarts 1 s after another node's crash. In the other, a partitioned node is demoted, and a voter dies before its promotion. The shard resumes when the dead node returns.

**Cause.** A restarted voter may have an old disk, so an election needs both other voters until the dead one is demoted: after 2.8 s. After a demotion, the majority is both remaining voters.

## Why neither case can resume

Each is identical, for the two running nodes, to a run with one rolled-back disk in which serving loses an acknowledged write.

**A restart before the demotion.** In run 1, node 3 crashes and node 1 restarts. In run 2, the messages to node 2 are late, nodes 1 and 3 commit a write, node 3 crashes, and node 1
returns to a snapshot from before that write. Nodes 1 and 2 have the same disks and messages in both. A marker in memory tells the two apart only if the snapshot has left
it out, and a clock only for a restart of under 2 s. Trust in markers [has lost writes](continuous-trust.md) for that reason. With a hung disk, node 3 still answers, so the runs differ,
and that case is [fixed](bug-hung-voter-blocks-an-election.md).

**A voter dies before the promotion.** Nodes 1 and 3 are a majority of the replicas, and node 1 has every committed entry, so this looks fixable. Suppose that they served without node 2:

1. Node 2 may be only partitioned. It has the configuration of the voters 1 and 2, and learns nothing further.
2. Nodes 1 and 3 acknowledge a write. Node 3 then dies, node 1 restarts on a copy from before the write, and the partition ends.
3. To nodes 1 and 2, that is a reboot of node 1 beside the dead, demoted node 3. They must elect a leader then, which is the purpose of the demotion, and it lacks the write.

So a group can resume either after this fault or after a restart beside a dead node, not both. A time limit on either side only divides the cases: nodes 1 and 3 could serve
after a silence of T if node 2 refused a restarted node 1 after T. Every longer reboot or power loss beside a dead node would then need `recover`, and safety would depend on two clocks.

**Tests.** `TestGroupResumesAfterARestartBeforeADemotion` and `TestDemotedVoterReturnsInPlaceOfADeadOne` are expected failures. So is `TestGroupResumesAfterAPauseBeforeADemotion`. So is `TestGroupResumesAfterAStopOfAllNodesDuringAPromotion`, in which the promoted node stays down.
