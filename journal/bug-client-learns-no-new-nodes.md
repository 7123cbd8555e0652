# A client did not learn of new nodes while its leaders answered

- Found by the simulator: after several losses, its operator knew only one running node, and committed nothing once that died. The check had been given an exemption.
- Cause: only a failing search, or a leader that the map did not list, caused a request for the map.
- Fix: every 2 to 4 s, a client that receives a response asks its sender for the map. The request carries the number of known nodes, and the response is empty unless there are more.
  The simulator's exemption is removed.
- Rejected: a condition on the map's version, which would send every client the whole map for each replica move. Also a node count in every response, which the fast decoder and all responders would need.
- Cost: one small request per active client loop in 3 s. An idle client still sends nothing, and needs a valid endpoint.
- Test: `TestClientLearnsOfNewNodesWhileItsLeadersAnswer`.
