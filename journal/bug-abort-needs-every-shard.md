# An abort without a primary record needs every shard (open)

**Found by** the developers, as [a cost of a fix](bug-abort-leaves-locks.md).

**How it shows.** `Abort` of a Go transaction that has no primary record returns `ErrCleanupPending` while any shard is unavailable, also one that it never used. The outcome is correct.

**Cause.** A Go client prewrites in parallel, so only the primary record or a lock names the participants.

**Test.** `TestAbortWithoutAPrimaryRecordNeedsNoUnrelatedShard` is an expected failure.
