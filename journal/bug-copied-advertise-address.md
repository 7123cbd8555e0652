# An empty node with a copied `--advertise` took a running node's ID

**Found by** an independent tester (a model) of node identity.

**Symptom.** An idle cluster copied 25 to 58 replicas in 20 s, and did not replace the real node after its death.

**Cause.** An empty node took the ID of any map entry with its address, and the metadata leader accepted the reports of both processes.

**Fix.** Before a node joins, a member probes its advertised address, and must find its process ID there. Otherwise the node logs the reason and waits. The node
does not dial itself, which some networks forbid.

**Cost and limits.** One more round trip per join.

**Tests.** `TestEmptyNodeWithACopiedAddressTakesNoID` in `internal/node`.
