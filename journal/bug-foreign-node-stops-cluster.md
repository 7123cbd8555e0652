# One node of another cluster at the `--join` address stopped all nodes

**Found by** an independent tester (a model) of membership changes.

**Symptom.** Within 10 s, all running nodes exited with "wrong data directory", and again at each start.

**Cause.** The check of the `--join` peers was meant for the start, but never ended, and ignored the node's other peers.

**Fix.** It runs once, and stops the node only if all `--join` peers and all other nodes of its map belong to another cluster. Any other foreign address counts
as down, with one warning.

**Cost and limits.** A node on the directory of a former cluster whose other nodes are unreachable now warns and waits instead of exiting.

**Tests.** `TestForeignNodeAtTheJoinAddressStopsNoNode` in `internal/node`.
