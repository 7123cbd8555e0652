# A slow leader transferred its leadership although the quorum needed its disk

**Found** during the fix of [commits at slow syncs](bug-slow-syncs-stop-cross-shard-commits.md). Beside a stopped node and at syncs of 1.5 s, the transfer stopped the node's shards for about 15 s, and made no commit faster.

**Cause.** `transferIfSlow` compared only the conditions of the nodes.

**Fix.** A leader whose node is slow because of its syncs keeps the leadership while its responsive peers are no majority of the voters. Other causes, and a blocked node, transfer as before.

**First attempt.** That alone left the follower without a known leader for 38% of the time: it tried to replace the slow leader, whose own vote it needed. It now tries only if a majority of the voters is neither that leader nor unreachable.

**Cost.** Until another voter returns, reads that miss the cache, and snapshots, use the slow disk. If such a leader stops leading without a disconnect, its follower notices after 0.7 s instead of 0.2 s.

**Test.** `TestSlowLeaderKeepsItsLeadershipIfTheQuorumNeedsItsDisk`, in virtual time. It also checks the follower, and the transfer after the third node's return.
On two of three processes with syncs of 1.5 s on one, in two runs each, the longest read took 10 and 22 s before, with 4 elections. It now took under 0.1 s, with none.
