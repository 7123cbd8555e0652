# `status` and `node remove` acted on another cluster

**Found by** an independent tester (a model) of membership changes.

**Symptom.** Another cluster had reused a dead node's address. With correct endpoints, `node remove` retired the live node of that cluster.

**Cause.** Administrative connections named no cluster, so the router followed the reused address and its redirect.

**Fix.** The client binds itself to the cluster of its first map, and every later handshake names it.

**Tests.** `TestCommandsStayInTheClusterOfTheirEndpoint` in `internal/admin`.
