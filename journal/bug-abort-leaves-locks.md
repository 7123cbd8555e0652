# A successful abort left locks

**Found by** an independent tester (a model) on real processes: the gateway's `Abort` succeeded with 17 locks left.

| cause | interfaces | fix |
| --- | --- | --- |
| The gateway dropped `ErrCleanupPending`, after an outage of a secondary or the end of the call's context. | gateway | It returns `unavailable`, which callers already repeat. |
| A Go client prewrites in parallel. Without a primary record, an abort knew no participants, and finalized none. | all | It finalizes every shard. |
| The shards of the named keys were stored as the participants, so a repetition would take that list as complete. | Go, command line | An `Abort` stores only a complete list. |
| `Rollback` returned nil at once after a failed or cancelled `Commit`, and when it was repeated after `ErrCleanupPending`. | Go | It waits for the participants until one call has succeeded. |

## Options for an abort that knows no participants

| design | defect |
| --- | --- |
| Prewrite the primary first in every commit | One more replication round in every transaction. Not built. |
| Inspect every shard | A delayed prewrite creates its lock after the reply. Not built. |
| Keep a marker in each leader's memory | The coordinator repeats its prewrite to the next leader. Not built. |
| A rollback marker on every shard | One log entry per shard, and any unavailable shard makes the cleanup pending. Chosen. |

Gateway callers often abort a transaction that has only read, and must not pay that. Their commits lock the primary first, so its record always lists the participants. The ID says so in the lowest bit
of its cluster tag, which was always 1. A prefix or suffix would have made such IDs unusable in the Go client and the command line. `primakv locks` prints the ID without that bit, which names the same transaction.

On 3 nodes with 128 shards and 4 overloaded CPUs, three runs gave medians of 10, 8 and 6 ms for the `Abort` of a gateway transaction without a record, and 34, 40 and 16 ms for a Go transaction without a primary lock.

**A consequence that was easy to miss.** The example workers called `Abort` until it succeeded, to get past an unavailable secondary. They would now wait for that shard, so they ask `GetOutcome` in between.

**Tests.** `TestNoLockOfAGoTxnWithoutAPrimaryLockOutlastsItsAbort` found a lock and an accepted late prewrite before the fix. `abort_cleanup_test.go` in `internal/coordinator` covers the other cases.
