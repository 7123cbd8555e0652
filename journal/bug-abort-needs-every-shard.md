# An abort without a primary record needs every shard (open)

**Found by** the developers, as [a cost of a fix](bug-abort-leaves-locks.md).

**How it shows.** `Abort` of a Go transaction that has no primary record returns `ErrCleanupPending` while any shard is unavailable, also one that it never used. The outcome is correct.

**Cause.** A Go client may prewrite in parallel, so only the primary record or a lock names the participants.

**Why it stays.** Compare a transaction that has sent nothing with one whose only delivered prewrite went to the unavailable shard. Their IDs are issued before their writes, and all available shards
have the same replicated state, so `Abort` must answer both alike. Success would be wrong for the second, whose lock remains. `Rollback` knows the participants, and needs no other shard.

**Failed attempts.**

- Every commit locks its primary first. Calls on contended keys then [time out](bug-failed-commit-locks-available-shards.md), and a large upload expires the primary lock.
- A transaction does so once `Txn.ID` has returned its complete ID, which then has `IsPrimaryFirst`. The abort succeeded, and the simulator's tests passed. But that bit is part of the ID's text, and no lock stores it.
  `primakv locks` then printed another ID than `Txn.ID`, which broke `TestContracts/CommandExitCodes`, and would break any program that looks for its ID in a list of locks or in a loss report. That is worse than this bug, so it was undone.

**Left to try.** A commit that prewrites in parallel probes the primary's shard first. If the leader remembered those probes above a floor, as it does [read tokens](bug-gateway-omitted-read-token.md), it could report that a
transaction has sent none. That needs cluster version 5, which refuses earlier clients, and a new leader would still need all shards for older transactions.

**Test.** `TestAbortWithoutAPrimaryRecordNeedsNoUnrelatedShard` is an expected failure.
