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

## The independent fix of 951f97ec

**Fix.** Followers report their budget for locks in each message. A reservation has the lowest limit among its group's replicas, against the usage of the leader's node, so no budget
changes while it has grants. A follower that is down keeps counting. The follower's peak fell from 409-709 MiB (5 runs) to about 186 MiB, but 5 of 20 runs had 228 to 238.
In those, a leader had charged the locks that it follows to a share of its own, larger limit, where its waiters did not count them. Shares now follow the waiters' limit: 141-174 MiB in 24 runs.

**Cost.** A shard holds only as many locks as its smallest node allows. Each message of a follower has 3 or 4 more bytes.

**Not covered.** A leader that was elected while the small node was down does not know its limit. Leaders on many nodes still grant independently, and only the report of a shortage bounds their sum.

**Tests.** `TestLocksOfManyKeysStayWithinTheLowerLimitOfAFollower` failed with `the process has used 500 MiB, expected at most 256 MiB`.
`TestLowerLimitOfAFollowerBoundsTheGrants`, `TestChargedLocksCountTowardTheLowerLimitOfAWaiter`, `TestLeaderKnowsTheLowestLockLimitOfItsFollowers`.

**Removed after the merge.** The limit of the lowest peer is never above that of a group's followers, so only the first fix remains. The last three tests went with the second.
