# A restart beside a blocked link left groups without a leader

- Found by an independent tester (a model) of replication. The link between nodes 2 and 3 was blocked, and node 1 restarted. 40 s later, the metadata group had no leader, although all nodes ran.
- Cause: node 1 was recovering, so a candidate needed either all three votes, or those of nodes 2 and 3. Only node 1 reached all voters, but its log was shorter than that of node 2.
- Fix: votes and probes are [relayed](relayed-votes.md) through the group's other nodes.
- Failed attempt: relaying alone. Nodes 2 and 3 then won as a trusted majority, but could commit nothing, and node 1 could not rejoin without a commit. The candidate now counts the vote of a silent node as recovering. It then needs the vote of node 1 too, which rejoins by voting.
- Cost: a message of an election for a silent node is also sent to each reachable node of the group. The voter behind the blocked link is fenced, and must catch up again.
- Tests: `TestRestartBesideABlockedLinkElectsTheLongestLog` failed before, with the link blocked in either or both directions. `TestNodeThatReachesNoMajorityIsNotElected` and `TestRelayedMessageForADeadNodeIsDropped` bound the relaying.
