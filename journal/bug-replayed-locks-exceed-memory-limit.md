# A follower that replayed transactions of many keys held the locks of all its shards

**Found by** a model that checked its own [change to commits](bug-checkpoints-of-many-locks-exceed-memory-limit.md). Whether release c4ec086 has the bug was not measured.

**How it showed.** A node of 256 MiB missed 16 consecutive transactions of 100,000 keys, and peaked at 270 MiB while it caught up. A profile had the locks of seven.

**Cause.** The budget for large entries served the shards in order of arrival. Each commit queued behind the prewrites of all other shards.

**Fix.** Commits pass the other waiters. Only applied prewrites can commit, so that starves nobody. The peak is now about 160 MiB.

**What remains.** A commit can pass only once it has reached the follower. A slow link was not measured.

**Tests.** `TestFollowerThatReplaysTheLocksOfManyKeysStaysWithinTheMemoryLimit` failed with `the process has used 270 MiB`. `TestCommitsPassThePrewritesThatWaitForTheEntryBudget` checks the order.
