# An abort without a primary record needs every shard (open)

**Found by** the developers, as [a cost of a fix](bug-abort-leaves-locks.md).

**How it shows.** `Abort` of a Go transaction that has no primary record returns `ErrCleanupPending` while any shard is unavailable, also one that it never used. The outcome is correct.

**Cause.** A Go client prewrites in parallel, so only the primary record or a lock names the participants.

**Why it stays.** Compare a transaction that has sent nothing with one whose only delivered prewrite went to the unavailable shard. Their IDs are issued before their writes, and all available shards
have the same state, so `Abort` must answer both alike. Success would be wrong for the second, whose lock remains. Only locking the primary first in every commit would tell them apart, at
[one more replication round](bug-abort-leaves-locks.md). `Rollback` knows the participants, and needs no other shard.

**Test.** `TestAbortWithoutAPrimaryRecordNeedsNoUnrelatedShard` is an expected failure.
