# Concurrent `init` commands left a cluster that never served

**Found by** an independent tester (a model) of membership changes.

**Symptom.** In 4 of 84 trials, all three commands failed, and two nodes had joined without creating their voters.

**Cause.** A preparation overwrote an earlier one whose first node could still be activated.

**Fix.** A node replaces a preparation only after that map's first node has durably cancelled it. `init` prepares that node first, and also records its map on
the surplus nodes, so that two commands cannot choose disjoint nodes. After a conflict it retries with a random delay. All of 150 trials then served.

**Failed attempts.** The first version activated the first node that it had found, although the map sorts its nodes. It failed the first trial on real
processes.

**Cost and limits.** A prepared node whose first node is lost had to be emptied, until a [later fix](bug-prepared-node-waits-for-a-lost-node.md). A command that starts during another's activation takes it for an interrupted
one, and also exits with 0.

**Tests.** `TestEveryInterleavingOfTwoInitsCreatesAtMostOneWorkingCluster` and `TestPreparationStaysWhileItsFirstNodeIsDown` in `internal/node`;
`TestConcurrentInitsCreateOneWorkingCluster` in `internal/admin`.
