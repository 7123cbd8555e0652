# A connection that reached the wrong node was kept forever

**Found by** an independent tester (a model) who followed up earlier reports.

**Symptom.** After three nodes had exchanged their IP addresses, no group had a leader 60 s after the DNS records were correct.

**Cause.** The handshake compared only cluster IDs. The wrong node dropped the Raft messages but acknowledged the data, so the name was never resolved again.

**Fix.** The handshake carries the dialed address. A node refuses it, then or at any later frame, if its map gives that address to another node. Checking on the
accepting side covers nodes, clients and commands alike, and leaves aliases such as load balancers usable.

**Cost and limits.** One comparison of strings per frame.

**Tests.** `TestConnectionToAnotherNodeThanTheDialedOneIsClosed` in `internal/server`.
