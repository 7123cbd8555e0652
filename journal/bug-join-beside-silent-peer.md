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

**That was still a guess.** With its own cluster down for over 6 s, a wiped node joined the foreign one and served its values
(`TestWipedNodeJoinsNoOtherClusterWhileItsOwnIsDown`). No timeout can fix that, so the 6 s are gone.

| option | result |
| --- | --- |
| Wait for every address. | Safe, but a wiped node beside a dead seed, and the replacement of that seed, would need an operator. |
| In a mix, prefer the cluster that has the node's address (the earlier rule). | Wrong for a new node that reuses a dead member's address. A mix is now refused. |
| Accept only a silent peer that is a present member. | Tried first. A new node whose `--join` still named a removed node never joined (simulator seeds 4 and 49). |
| Accept a silent peer only if the cluster's map has it, and add `--cluster-id`. | Chosen. A new node beside a dead member also no longer waits 6 s. |

`--cluster-id` needed almost no code: it sets the ID that handshakes already compare, from the start of the process.

**Limit.** Addresses are the only evidence without `--cluster-id`. If another cluster has all silent peers in its map, and `--join` names one of
its live nodes or it has the node's own address, the flags describe that cluster exactly. A dead seed that `--join` names by an alias needs `--cluster-id`.
