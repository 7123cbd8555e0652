# An empty follower never forgot a leader that had restarted

**Found by** the simulator, once it combined damaged tables with lost disks. In 2 of 200 such runs, a group of two voters elected no leader for a minute.

**Cause.** An empty replica restarted its election timer at each vote request, so that the timeout would not destroy it during the election. That timer also expires its leader.
The former leader, restarted on the preferred node, asked every 200 ms, and Raft ignored each request because the follower still knew a leader.

**Fix.** A vote request restarts the timer only once the leader is forgotten.

**Test.** `TestEmptyFollowerForgetsItsRestartedLeader` failed with `condition is false after 1m0s` and `no leader: nodes [2] have not granted their vote`.
