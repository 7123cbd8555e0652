# `status` called a cluster ready before a new node had its replicas

**Found by** `TestClusterIsReadyOnlyOnceItIsBalanced` in `internal/admin`, which failed 3 of 200 runs.

**Cause.** Between its registration and its first report, a node counted as down, so no replica was due to move to it.

**Fix.** A confirmed status is not ready while the metadata leader awaits a first report and a node does not answer. The test then passed 400 runs.

**Cost.** With a dead node whose replicas have been rebuilt, the cluster is not ready for a few seconds after a change of the metadata leader.
