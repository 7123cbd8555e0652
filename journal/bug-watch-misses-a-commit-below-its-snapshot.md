# A watch missed a later commit with a timestamp below its snapshot

**Found by** an independent tester (a model) of the core. A `View` watched `config/` and read one key. An older transaction committed another key of that prefix 2 s after `Wait` had started.

**Symptom.** `Wait` never returned, for 3 of 4 prefixes, on an idle cluster without a fault.

**Cause.** A commit without validations takes the lowest timestamp above its start and above the reads that its shards have served. On a shard that the watcher
had not read, that was below the watcher's snapshot, and a watch fired only for a higher one.

**Fix.**

| the commit's prewrite | rule |
| --- | --- |
| follows `Txn.Watch` | `Watch` reads no key at its snapshot on each shard of the range, which raises their bounds. A new leader starts above every issued timestamp. |
| follows `Txn.Watch`, on a shard that did not answer within 2 s | Every commit counts on that shard. `Wait` cannot return for that before the shard is available, so an outage causes no busy loop. |
| follows the first `Wait`, also of the gateway | Adding a watch raises the bound, after a read's check of the timestamp. That covers a new session and the time between two calls. |
| precedes the watch, and the outcome reaches the shard while it waits | The first report of a commit fires every watch of its keys, whatever its timestamp. |

`jobqueue` waits for entries, which involves no timestamp. The reproduction returns within 5 ms of the commit for 4 of 4 prefixes.

**Cost.** `Txn.Watch` takes a round trip to the range's shards. It blocks for up to 2 s when one of them has just failed, and not at all once the client knows it as unreachable.
A `Finalize` that arrives after a watch wakes it once, even if the snapshot includes that commit.

**Tests.** `TestWatchReportsACommitOfAnOlderTransaction` timed out in both orders. The script `watch_commit_order` in `internal/shard`, `commit_bounds_test.go` in `internal/coordinator`
and `TestWaitFiresForAnOlderTxnThatCommitsBetweenTwoCalls` in `internal/gateway` cover the other rules. The script `watch_changes` expected the defect: a commit at 12 whose prewrite followed a watch at 20.
That commit now precedes the watch.

## Still open

The gateway learns the range only at the first `Wait`. An older transaction that commits between the snapshot and that call, on a shard that the watcher has not read, is missed:
`TestWaitFiresForAnOlderTxnThatCommitsBeforeTheFirstCall`. The snapshot does include that commit, so a caller that reads the range in its transaction misses nothing.
Likewise, a transaction that was prepared before `Txn.Watch` belongs to the snapshot, and fires the watch only if it commits while the leader has that watch.
