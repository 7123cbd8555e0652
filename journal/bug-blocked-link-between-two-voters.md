# A link that was blocked during a demotion stopped the group after the node's return

- Found by reading, during the fix of [a restart beside a blocked link](bug-restart-beside-a-blocked-link-leaves-no-leader.md). Node 3 was down and demoted, the link between nodes 1 and 2 was blocked, and node 3 returned. All nodes ran, but nothing committed until the link was repaired.
- Cause: the promotion of node 3 needs a commit by both voters.
- Fix: two voters [replicate through a relay](relayed-votes.md#two-voters) once they have been silent to each other for 2.8 s. The group promotes the third node, and then needs no relay.
- Failed attempts, by the seeds of `TestRunningVotersElectALeaderAfterRandomRestarts` that still failed:
  - With the usual timeouts, 11 of 1,000: at long round trips, the leader failed its quorum check before the other voter had rejoined. A relayed voter of two now counts with twice the longest supported round trip.
  - If only a replica that knew of the two voters relayed its responses, 5 of 3,000: the other voter had missed the start of the demotion.
- Cost: while one of two voters is silent and the third node runs, the leader's messages for it are also sent to that node, and an election step may take 6 s. The group could not commit in that state before.
- Test: `TestDemotedNodeReturnsBesideABlockedLinkBetweenTheVoters` failed before. On three real processes with the fix, 40 writes had succeeded 9.4 s after the return (one run; none without the fix).
- Later fix: that step of 6 s also applied to a pre-vote from before the node's return, which no relay had carried, so commits resumed only after 6 s or more. A voter now keeps
  the usual timeout until the other has answered. `TestVotersBehindABlockedLinkElectSoonAfterTheirRelayReturns` requires a write within 3 s in virtual time, and took 5.75 s before.
