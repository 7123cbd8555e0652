# Locks of many keys exceed the limit of a node with less memory than its leaders

**Found by** a model that was fixing [another bug](bug-blocked-link-blocks-large-writes.md).

**How it shows.** Under [12 concurrent prewrites of 100,000 keys](bug-concurrent-overdrafts-exceed-memory-limit.md), a node of 256 MiB beside two of 4 GiB peaks at 637 MiB, without any fault. At 70b897a it was 672 MiB.

**Cause.** A leader admits prewrites by the budget of its own node, here 256 MiB. A follower cannot refuse an entry, and reports a shortage only after it has applied 76 MiB of locks,
by when 11 or 12 prewrites are admitted. Keys, and values below 256 bytes, [do not move to the disk](bug-lock-values-stay-in-memory.md).
With equal limits, a node that follows leaders on many nodes has no bound either, although 9 nodes stayed within it.

**Attempts.**

- A second check of the followers' reports, just before the proposal, gave 581 and 604 MiB.
- A build that gave every node the smallest node's budget, with a stricter overdraft, gave 171 to 184 MiB (4 runs). That budget was a constant. A real fix needs the limit in Raft responses, a budget that
  changes while it has grants, and rules for a follower that is down and catches up later. It would also give every leader the capacity of its smallest follower. There was no time to test that, so it was not attempted.
- A follower that stops applying entries during a shortage was rejected without a run: the decisions that release its locks come later in the same logs.

**Fix.** Followers report their budget for locks in each message. A reservation has the lowest limit among its group's replicas, against the usage of the leader's node, so no budget
changes while it has grants. A follower that is down keeps counting. The follower's peak fell from 409-709 MiB (5 runs) to about 186 MiB, but 5 of 20 runs had 228 to 238.
In those, a leader had charged the locks that it follows to a share of its own, larger limit, where its waiters did not count them. Shares now follow the waiters' limit: 141-174 MiB in 24 runs.

**Cost.** A shard holds only as many locks as its smallest node allows. Each message of a follower has 3 or 4 more bytes.

**Not covered.** A leader that was elected while the small node was down does not know its limit. Leaders on many nodes still grant independently, and only the report of a shortage bounds their sum.

**Tests.** `TestLocksOfManyKeysStayWithinTheLowerLimitOfAFollower` failed with `the process has used 500 MiB, expected at most 256 MiB`.
`TestLowerLimitOfAFollowerBoundsTheGrants`, `TestChargedLocksCountTowardTheLowerLimitOfAWaiter`, `TestLeaderKnowsTheLowestLockLimitOfItsFollowers`.
