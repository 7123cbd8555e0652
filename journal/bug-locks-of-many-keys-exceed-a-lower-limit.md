# Locks of many keys exceeded the limit of a node with less memory than its leaders

**Found by** a model that was fixing [another bug](bug-blocked-link-blocks-large-writes.md).

**How it showed.** Under [12 concurrent prewrites of 100,000 keys](bug-concurrent-overdrafts-exceed-memory-limit.md), a node of 256 MiB beside two of 4 GiB peaked at up to 836 MiB, without any fault.

**Cause.** A leader admitted prewrites by the budget of its own node. A follower cannot refuse an entry, and reports a shortage only after it has applied 76 MiB of locks,
by when 11 or 12 prewrites were admitted. Keys, and values below 256 bytes, [do not move to the disk](bug-lock-values-stay-in-memory.md).

**Fix.** The health probes carry each node's budget for locks, and a node admits small locks, large ones and both overdrafts by the lowest budget of itself and its peers.
A peer that is down still counts, since it will apply the same entries. The follower now peaks at 148 to 175 MiB. Release c4ec086 ignores the field and reports none.

**Cost.** One small node lowers the capacity for undecided locks of all nodes that share a shard with it, until it has no replica left or restarts with more memory.

**Failed attempts.** A second check of the followers' reports, just before the proposal, gave 581 and 604 MiB. A follower that stops applying entries during a shortage was rejected
without a run: the decisions that release its locks come later in the same logs.

**What remains.** No leader reserves memory on its followers, so leaders on many nodes can still grant at once. With 30 concurrent transactions of 100,000 keys on 9 nodes of 256 MiB, the highest peak was 206 MiB (1 run).
Larger clusters were not measured.

**Tests.** `TestLocksOfManyKeysStayWithinTheLowerLimitOfAFollower` was an expected failure, with 500 MiB. Without the change to the second overdraft, `TestLowerLimitOfAPeerBoundsSmallLocksAndBothOverdrafts` failed with
`"167772160" is not less than or equal to "79691776"`. `TestLeastLockMemoryLimitIncludesAPeerThatIsDownUntilItsRemoval` covers the probes.
