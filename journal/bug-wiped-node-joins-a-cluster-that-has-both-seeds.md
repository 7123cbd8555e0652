# A wiped node joins another cluster that has all of its seeds (narrowed)

**Found by** an independent tester (a model) of suspected bugs, from the limit in [bug-join-beside-silent-peer.md](bug-join-beside-silent-peer.md).

**Symptom.** Two clusters share addresses. One seed of a production node is now a live node of staging. Its other seed restarts, and staging still has that
address as a dead member. The node starts on an empty disk, joins staging, and serves its data.

**Why no rule is right while its own cluster is down.** The node has its flags, the answer of a live member of staging, and the silence of a dead member of staging.
A new node of staging that replaces that dead member has exactly the same inputs. The manual promises that it joins, and `--replace-after` relies on it.

| attempt | result |
| --- | --- |
| A node that would be new waits for every silent seed. | Ends this case. But `TestNewNodeJoinsBesideADeadJoinPeer` is the documented replacement of a seed, which would then always need an operator. |
| It waits only for a silent seed that is not removed. | The same cost, and the bug stays if staging has removed that address. |
| It waits some seconds for a probe of its own cluster. | An earlier version did. It fails whenever that cluster is down for longer. |

The first was run: it ends the expected failure below, and fails three tests of documented joins. The others were reasoned. `--cluster-id` gives the node the missing input. Making it mandatory for every join would be the complete fix, and would break every documented setup.

**Narrowed** with the third rule, beside the present ones. A node that would be new beside a silent seed joins no earlier than 6 s after its start. If another cluster has probed it, it waits until all seeds answer.
It remembers that probe, so a later outage of its own cluster changes nothing. The bug now needs that cluster to be down or cut off too.

**Fixed on the same machine** with a cluster marker: a file in `/var/tmp` with the ID of the node's latest cluster, named after its advertised address and the path of its data directory.
It outlasts a new disk and a reboot. A node enters another cluster than that only if `--join` names a node of it and every seed answers, or with `--cluster-id`. That also keeps it from
taking the ID of a dead member of the other cluster whose address it has inherited.

Using the marker as a default for `--cluster-id` was rejected: recreating a cluster on the same paths would then need a manual step on each machine.
As it is, `init` ignores the marker, and each start as a member replaces it.

**What remains.** A node on a new machine, in a new container without a volume at `/var/tmp`, or with another data path has no marker, and so the inputs of a new node.

**Tests.** `TestWipedNodeJoinsNoOtherClusterThatHasAllItsSeeds` failed before the third rule. `TestWipedNodeOfAStoppedClusterJoinsNoOtherThatHasAllItsSeeds`
and `TestWipedNodeTakesNoIDOfAnotherClusterThatHadItsAddress` failed before the marker. `TestClusterIsRecreatedAndExtendedOnTheSameMachines` and `TestClusterMarkerOutlastsAWipeUntilTheNextInit`
cover recreation. `TestNodeOnANewMachineJoinsNoOtherClusterThatHasAllItsSeeds` is an expected failure.

**Cost.** A new node beside a dead seed joins up to 6 s later. If another cluster still has its address as a member, or is in its marker, it needs `--cluster-id`, or that seed.

## Verdict of an independent reviewer (a model)

**A trade-off.** The inputs are indeed those of a new node of the other cluster, so each fix breaks a documented join. Waiting for every silent seed would break the unattended replacement of a dead seed,
and still join another cluster whose live nodes have all the seeds' addresses; only a mandatory `--cluster-id` covers both.
