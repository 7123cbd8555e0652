# Large entries took a node to twice its memory limit

**Found by** a test of the budgets: 32 writers that each overwrite 9 MiB on one shard took nodes of 256 MiB to 294 to 499 MiB.

**Cause.** Heap profiles had 69 to 83 MiB of versions, up to 72 of frames, 45 of checkpoint batches, and up to 72 of other copies of entries.

- A replica found that it was full only after an entry, so all 16 could exceed their shares by 9 MiB, and each held its next entry meanwhile.
- The budget for locks let a node replicate four such prewrites at once, and counted one copy of each. There were the request, the proposal, Raft's clone, the encoded record, the log's queue and a frame per follower.
- A batch doubled its buffer for the overwritten values, and Pebble retained it while the next one was built.
- After an outage, all leaders sent a large entry from the log at once. With the other causes fixed, that still reached 263 MiB.
- One entry could commit any number of transactions whose values were [in Pebble](bug-lock-values-stay-in-memory.md), and load them all. This was found by reading.

**Fix.** An entry of 256 KiB or more, with the values that it loads, reserves from one budget of the node until its checkpoint, and stays in the log while it waits.
Leaders take turns in a second budget to send such entries from the log. A quarter of the budget for locks, and one more prewrite, may be in transit.
The values that a command commits count toward the size of its entry. The proposal is dropped once Raft has it, and the record is no longer encoded into a buffer.
A batch is sized from a sample of the overwritten values, and one that needs all reservations is flushed before the next. Those writers now peak at 177 to 209 MiB.

**Cost.** At 256 MiB a node replicates and applies one such transaction at a time, and other requests of its shard wait for up to two checkpoints of other shards.
A client that does not repeat a granted prewrite delays the node's other large prewrites for 2 s. Side by side on a busy machine, the test committed 19 transactions against 15 before.

**What remains.** A leader reads the stored values of one transaction on its event loop. The budgets for sending belong to each leader's node, so a follower may receive one large entry from each other node at once.
Only clusters of three nodes were measured.

**Tests.** Without their fixes, these failed with:

| test | message |
| --- | --- |
| `TestLargestSingleShardTransactionsStayWithinTheMemoryLimit` | `the process has used 294 MiB, expected at most 256 MiB` |
| `TestFollowerThatCatchesUpWithLargestTransactionsStaysWithinTheMemoryLimit` | a peak of 257 and 263 MiB, in one run of four |
| `TestReplicasOfANodeApplyOneLargeEntryAtATime`, `TestLeadersOfANodeSendOneLargeEntryAtATimeAfterAnOutage` | `"2" is not less than or equal to "1"` |
| `TestLargestPrewritesAreInTransitOneAtATime` | `the second prewrite was granted before the first was replicated` |
| `TestEntryCommitsTheValuesOfOneLargeTransaction` | `should have 8 item(s), but has 1` |
