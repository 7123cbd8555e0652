# A wiped node joined another cluster while its own `--join` peer was down

**Found by** an independent tester (a model) of the fixes to recovery and identity.

**How it showed.** One address in the node's `--join` had been reused by another cluster, and the other peer restarted for 2 s. The node joined that cluster for
good, and its gateway reported acknowledged keys as absent.

**Cause.** The choice of a cluster ignored silent peers, so the foreign one was the only candidate.

**Fix.** A node that would be new waits 6 s beside a silent peer. That is enough for its own cluster to miss it and probe it, and it then waits for that peer.
The cost is that a new node with a dead peer in `--join` joins 6 s later.

**Rejected.** Joining the cluster that probes: a new node that reuses a dead member's address would then join the wrong one. Always waiting for silent peers:
the replacement of a dead node usually has that node in its list.

**Without a metadata leader**, only the wiped metadata voters were probed, so any other node still joined the foreign cluster.
`TestWipedNonVoterJoinsNoOtherClusterWhileItsOwnHasNoMetadataLeader` failed with `Should not be: "other"`. After each failed report, a voter now probes all nodes.

**Remains.** If no metadata voter of the node's own cluster can reach it during those 6 s, it cannot be told from a new node.

**Test.** `TestWipedNodeWaitsForItsSilentJoinPeerBesideAnotherCluster`; `TestNewNodeJoinsBesideADeadJoinPeer`.
