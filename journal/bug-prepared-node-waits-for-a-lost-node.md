# A prepared node waits for the lost first node of its `init` (open)

**Found by** the fix of [concurrent `init`](bug-concurrent-init.md), as its cost.

**How it shows.** `init` prepares three nodes, and the first is lost before the activation. Another node still refuses a new `init` 10 minutes later, and accepts it once its directory is empty.

**Cause.** Only the first node knows whether it has activated the cluster.

**Tests.** `TestInitIsRepeatableWithoutItsFirstNode` is an expected failure. No fix was attempted in this release.
