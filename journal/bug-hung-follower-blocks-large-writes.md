# A follower with a hung disk made healthy leaders refuse large writes

- Found by an independent tester (a model) of the core. One disk was frozen while large prepared transactions filled its node's lock memory. After they had committed on the majority, every put of 20 kB still failed with "too many locks for the memory limit of a follower".
- Cause: the follower could not apply the commits, but answered heartbeats and reported its shortage. Leaders ignored only a silent follower.
- Fix: a node reports no shortage while one of its syncs or replicas has been stalled for 10 s.
- Rejected by reasoning: the leader's own measure of a stalled peer, which never triggers on an idle shard, and the condition `blocked`, which an overloaded disk reaches after 3 s, when the refusal is most needed.
- Cost: large writes are still refused for those 10 s. If only one replica is stalled, the node's other replicas can then receive more locks, up to their leaders' shares.
- Test: `TestMemoryShortageOfAFollowerWithHungStorageDoesNotCount` failed before the fix. The tester's script passes in 4 of 4 runs.
