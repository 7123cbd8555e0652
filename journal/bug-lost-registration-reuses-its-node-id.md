# A node ID was used twice after `recover`

**Found by** an independent tester (a model) of `recover`.

**How it showed.** The only survivor had missed the registration of node 4, and the next node got ID 4 again. No data was harmed.

**Cause.** The redesign in [generations.md](generations.md) had dropped the skip of node IDs, but not the promise.

**Fix.** If the metadata group may have lost entries, the plan appends 256 removed nodes without an address.

**A second case.** Simulator seed 921766 then reused an ID in a recovery without a loss: the registration was committed, but no survivor had applied it, and the plan's map replaced the log's.
The first leader of a generation now also skips the IDs of the log's map. The simulator had panicked at the earlier holder's exit, and now restarts that node, as the message asks.

**Limit.** An ID is an index into the map, so it cannot come from the clock. It is still reused after more than 256 registrations that no survivor knows, or if two recoveries without
the metadata group do not know of each other. The earlier holder belongs to another generation, and exits when it reaches the cluster.

**Test.** `TestLostRegistrationKeepsItsNodeID` and `TestRegistrationThatOnlyTheLogHasKeepsItsNodeID` failed before their fixes.

**Cost.** About 2 KB in the map for each such recovery, by calculation, and a gap in the IDs.
