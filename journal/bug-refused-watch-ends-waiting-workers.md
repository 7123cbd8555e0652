# A connection reset or a rolling restart ended most waiting workers

**Found by** an independent tester (a model) who followed the manual as a user.

**Symptom.** At 60% of the watch capacity, one reset made `WaitAndClaim` return `ErrOverloaded` in 7,479 to 10,292 of 11,200 workers. At 75%, a rolling restart did so.
The documented worker takes any error for final.

**Cause.** After a reset, the leader keeps the old session for up to 2.5 s, so each watch counts twice. In a restart, the watches move to fewer nodes.
Both excesses are temporary, but `WaitAndClaim` passed the refusal on.

**Fix.** After a refused claim or watch, the worker pauses for a random time of up to 0.5 s, doubling to 4 s, and tries both again.

**The double count** remained for `Wait` and `WaitForDueEntry`. I had assumed that naming the old session needs a new field. But a leader closes a session at a gap in its sequence, so the client
now sends such a gap before it opens the next one. That costs one request per shard and failure. `TestReopenedWatchSessionClosesItsPredecessorFirst` failed before; it checks the requests, not a loaded cluster.

**Cost.** A refused worker runs one claim per pause, on one random partition.

**Test.** `TestWorkersWhoseWatchesAreRefusedKeepWaiting`.
