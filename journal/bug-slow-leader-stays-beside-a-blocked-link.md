# A leader with a slow disk stayed beside a blocked link

**Found by** an independent tester (a model) of recent fixes. It was a regression of [the fix that keeps a leader whose disk the quorum needs](bug-slow-leader-transfers-although-the-quorum-needs-its-disk.md).

**Symptom.** With the link between nodes 1 and 3 blocked and syncs of 200 ms on node 1, that node kept its groups. Their puts took 0.7 to 1.6 s, although nodes 2 and 3 were fast and connected.

**Cause.** The leader cannot tell a dead peer from one that only it fails to reach, and took its own disk for necessary. Node 2 could tell, but did not count node 3, which the leader had demoted.

**Fix.** A follower also counts the demoted voters that it reaches and that are healthy, and then campaigns against the slow leader. It cannot win without that leader, which therefore answers the pre-vote of a
responsive peer with a transfer, if another peer is unreachable. No message changes, and the rules of elections and transfers are the same. Beside a follower of the previous release, which always campaigns, the leader transfers as in that release.

**Cost.** When a demoted node returns beside a slow leader, the other follower campaigns in vain until the promotion, and at times names no leader to clients.

**Test.** `TestSlowLeaderTransfersBesideABlockedLink`, which failed before. In the tester's run on real processes, node 1 now leads nothing, and puts take at most 0.03 s.
