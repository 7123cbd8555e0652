# A dead seed under an alias blocks a join (open)

**Found by** the fix of [joins beside a silent peer](bug-join-beside-silent-peer.md), as its limit.

**How it shows.** A new node's `--join` names a live member, and a dead one by another address than it has advertised. The node has not joined after a minute. With `--cluster-id` it joins.

**Cause.** A silent seed that the live member's map does not list may belong to another cluster.

**Tests.** `TestNewNodeJoinsBesideADeadJoinPeerUnderAnAlias` is an expected failure. No fix was attempted in this release.
