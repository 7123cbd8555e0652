# `status` and `node drain` answered from the map of a removed node

- Found by an independent tester (a model) of the operator's tools. One endpoint was a removed node that had returned with its disk. `status` sometimes reported a
  total outage of a healthy cluster and advised `recover`. Without a metadata leader, `node drain` reported success for a node that still held a voter.
- Cause: the admin client used the first map that arrived. The drain took a status without the node for success.
- Fix: the client keeps the newest map of any endpoint, and of any node whose report names a newer version. Without a leader it waits for all endpoints.
  A drain accepts only a status at least as new as the map in which the drain was committed, and finds the node by its ID.
- Limit: if the only endpoint is such a node, and none of the nodes in its map runs, nothing can tell the client of a newer map.
- Tests: `TestStatusWithoutLeaderUsesTheNewestMapOfAnyEndpoint`, `TestStatusWithoutLeaderUsesTheNewestMapOfAnyReportingNode`, `TestDrainIgnoresAStatusOlderThanItsRequest`.
