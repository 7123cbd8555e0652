# A dead seed under an alias blocks a join (narrowed)

**Found by** the fix of [joins beside a silent peer](bug-join-beside-silent-peer.md), as its limit.

**How it shows.** A new node's `--join` names a live member, and a dead one by another address than it has advertised. The node has not joined after a minute. With `--cluster-id` it joins.

**Cause.** A silent seed that the live member's map does not list may belong to another cluster.

**Fix for host names.** The node resolves such a seed and the map's nodes with the same port. If all of the seed's addresses of one IP version belong to one node, the checks decide as if `--join` had
that node's address, so they are as strict as before. A name of several machines is no alias: the others may be in another cluster.

**Why the rest cannot be fixed.** A forwarded port, or a name that no longer resolves, has no visible relation to the dead member. The node then has exactly the inputs of a wiped node on a new machine,
whose own cluster is down and whose other seed another cluster has reused. That one must not join (`TestWipedNodeJoinsNoOtherClusterWhileItsOwnIsDown`).

**Cost.** While a silent seed resolves but matches no node, each attempt to join looks up the nodes' names.

**Tests.** `TestNewNodeJoinsBesideADeadJoinPeerUnderAnotherHostName` failed before. `TestNewNodeJoinsBesideADeadJoinPeerUnderAnAlias`, whose alias does not resolve, stays an expected failure.
