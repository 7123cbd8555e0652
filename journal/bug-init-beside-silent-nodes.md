# `init` created a second cluster beside nodes that did not answer

**Found by** an independent tester (a model) of node identity.

**Symptom.** With 6 paused members and 3 empty nodes among its endpoints, a repeated `init --nodes 3` exited with 0.

**Cause.** The discovery dropped its errors once it had enough nodes.

**Fix.** It waits until every endpoint, and every address in a found node's `--join`, has answered. The second rule covers a script that names only its local
node.

**Cost and limits.** A `--join` list can no longer name nodes that start only after `init`.

**Tests.** `TestInitWaitsForEachEndpointAndJoinPeer` in `internal/admin`.
