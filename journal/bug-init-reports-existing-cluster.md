# `init` reported an existing cluster as created

**Found by** an independent tester (a model) of membership changes.

**Symptom.** Run beside a wiped node that was joining, it exited with 0 in 3 of 56 trials, although its shard count differed.

**Cause.** It took any node that was not yet initialized for the sign of an interrupted `init`.

**Fix.** Only a node that is still prepared, for a cluster with the same counts of nodes and shards, is such a sign. It then refused in all of 120 trials.

**Tests.** `TestInitCompletesOnlyAnInterruptedInitOfTheSameSize` in `internal/admin`.
