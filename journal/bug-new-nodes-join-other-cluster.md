# The nodes of a new cluster joined one that their `--join` did not name

**Found by** an independent tester (a model) of membership changes.

**Symptom.** One of three empty nodes had the address of another cluster's dead node. All three joined that cluster and took its data.

**Cause.** An empty node joined through any member that probed it, and its peers followed.

**Fix.** Such a probe counts only if `--join` names no other node, or only nodes that the prober's map has or has removed. Members are no longer listed among an
empty node's contacts.

**Failed attempts.** The first version kept the prober as a contact, so `init` followed it into the other cluster and refused the empty nodes.

**Cost and limits.** A wiped node whose `--join` names only removed nodes now waits, with a warning. A node without `--join` at a dead member's address still
joins that cluster: it cannot be told from a wiped first node.

**Tests.** `TestNewNodesIgnoreAClusterThatKnowsOneOfTheirAddresses` and `TestWipedNodeJoinsTheClusterOfItsDeadJoinPeer` in `internal/node`.
