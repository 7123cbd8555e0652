# Leadership moved between equally slow disks

**Found by** the tests of [elections with slow syncs](bug-slow-sync-elections-never-converge.md).

**How it showed.** With syncs of 10 s on all three nodes and one write per second, the term rose twice in 10 minutes, without another fault. With syncs of 9 to 12 s it rose 6 times in 8 minutes.

**Cause.** A sync blocks its node from its tenth second until it returns. Equally slow nodes were therefore blocked in turn, and each passed its leaderships to one that happened not to be.

**Fix.** A replica whose latest sync has taken 5 s neither replaces a live leader nor is chosen for a transfer, unless the leader resigns. It uses the flag for an apply backlog, so no message changes.

**Failed attempt.** Keeping a node blocked between slow syncs made the conditions equal under a steady load. After an idle period, the leader still saw its own blockage before its peers' reports,
and a case of `TestElectionConvergesWithAVoterWhoseSyncsAreSlow` lost a write's response in the transfer.

**Cost.** A blocked leader keeps leading while all its followers have such syncs. After one hang, an idle node regains its leaderships only after its next sync, or 330 s.

**Tests.** `TestLeadershipStaysAmongEquallySlowDisks` failed before in two of its three cases.

**Unchanged.** A failover waits for several syncs in a row. In the simulator, with syncs of 3 s and a light load, the first commit of a transaction after a kill took 24, 30 and 63 s in three seeds,
and over a minute in a fourth. See [the later examination](bug-probe-response-overtakes-a-slow-vote.md).
