# A router that found a leader before a cluster map never got a map

- Found by the simulator, in seed 922282, as a restart beside a dead node that took 4.9 s. All groups had a leader at once, but the checking client knew no running node.
- Cause: two of its three seeds were lost. Its requests for the map went to those, while its search found the leader at the third, and the end of the search ended the requests. It served without a map until that seed died. `Open` waits for a map, so only a router that is used directly was affected.
- Fix: a client without a map asks the leader that it has found, as it does for a leader that its map does not list.
- Wrong guess: that an idle client skipped its first check for new nodes. Changing that left the seed failing, and was not kept.
- Cost: one request.
- Test: `TestClientThatFindsALeaderBeforeAMapSurvivesItsLastSeed` failed before.

Two other seeds of the same search were faults of the simulator. In 920870, it restored the memory of a process that was shutting down, and never restarted it. It now takes no snapshot of such a process.
In 78003187, it took the relay of an append for a second leader.
