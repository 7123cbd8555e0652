# `recover` reused a node ID and left the cluster map stuck

- Found by an independent tester (a model) of node identity: two nodes ran as node 4, no node accepted the leader's maps, and `node remove` timed out.
- Cause: the recovered metadata leader continued from the stale map in its log.
- Fix: the first leader of an epoch continues from the newest map of the reachable nodes. For what only unreachable nodes know, it skips at least 2^20 versions and 32 node IDs.
  A node that reports under a skipped ID gets it back, and does not store a map that lacks its address.
- Limit: an ID can be reused if more than 32 registrations are known to no reachable node, or after two recoveries that know nothing of each other. The leader refuses the earlier holder's reports.
- Test: `TestRecoveryRepeatsNoNodeIDOrMapVersion`.
