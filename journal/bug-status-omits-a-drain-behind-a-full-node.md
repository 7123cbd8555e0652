# `status` was silent about a drain whose only target was full

**Found by** an independent tester (a model) of replication.

**Symptom.** `node drain` waited for an hour, and no problem named it.

**Cause.** The diagnosis counted every live node as a target, while placement excludes those below their reserve.

**Fix.** The diagnosis and the check of the balance share one judgement of a node, `getPlacementHealth`.

**Test.** `TestDrainThatWaitsForAFullNodeIsAProblem`.
