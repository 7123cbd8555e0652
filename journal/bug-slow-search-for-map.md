# A client asked one node per second for the cluster map

**Found by** an independent tester (a model) of the clients, for `Open`; and by the simulator, for an open client, whose check was then given the current map.

**How it showed.** `Open` always failed if its first six endpoints were silent. A client with an old map needed seconds to find a surviving node.

**Cause.** One request per second, in a fixed order for the endpoints, within a timeout of 5 s.

**Fix.** Unanswered rounds are 400 ms apart and double in size until every address has had a request; later rounds have 4 requests a second. A node that has just answered another request is asked
first, so an overloaded cluster gets no burst of connections. `Open` behind six silent endpoints took 1.9 s.

The simulator's restart check no longer hands its client the map. One of 1,500 seeds then failed, because the client knew only lost machines and the one that the check kills. No client can find
a cluster then, so the check starts a new one in that case, as the fault "lost machine" does.

**Cost.** In a total outage, a client sends 4 requests for the map per second instead of 1.

**Test.** `TestFirstMapIsFoundBehindSilentSeeds`, `TestSurvivingNodeIsFoundWithinRequestTimeout`, `TestMapRequestsSlowDownDuringOutage`, and the restart check of `TestSeeds`.
