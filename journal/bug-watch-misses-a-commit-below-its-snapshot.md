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

## The gateway, while it watched after a transaction

The gateway learns the range only at the first `Wait`. An older transaction that commits between the snapshot and that call, on a shard that the watcher has not read, is missed:
`TestWaitFiresForAnOlderTxnThatCommitsBeforeTheFirstCall`. The snapshot does include that commit, so a caller that reads the range in its transaction misses nothing.
Likewise, a transaction that holds locks before that call fires the watch only if it commits while the leader has that watch. For `Txn.Watch`, that case is [fixed](bug-watch-misses-a-prepared-commit.md).

### Attempts for the first `Wait`

Such a commit does not contact the oracle, and `Begin` contacts no shard. The shard therefore receives the same requests whether the commit precedes or follows that `Begin`.
A fix must add one of those messages, or fire in both orders. Three prototypes each made the test's `Wait` fire, and none was kept.

| prototype | result |
| --- | --- |
| Every commit with a snapshot requests a timestamp in parallel with its prewrites, and commits above it. | It gives up the one-phase commit: a gateway `Commit` of one key took 3.4, 5.8 and 5.0 ms instead of 2.7, 3.4 and 3.4 ms. `bench claim --distribution uniform --workers 64` did not change: 668, 477 and 401 instead of 632, 458 and 419 txn/s. Every such commit then needs a majority of the metadata group, where its shards suffice today. |
| A shard fires a new watch whose timestamp is above its bound, and raises the bound. | A loop of `Begin` and `Wait` on an idle range returned 1,068 times in 2 s instead of never. One read of another key of that shard before the `Wait` still hid the commit. |
| The gateway's `Begin` raises the bounds of all shards, as `Txn.Watch` does for a range. | Every `Begin` sends a request to each shard, whether or not a `Wait` follows: 2.7, 3.0 and 2.9 ms instead of 1.2, 1.9 and 1.7 ms. It would also wait up to 2 s for any shard that has just failed. Without waiting for the answers, a commit could overtake the requests. |

The figures are from three alternating runs on 3 nodes with 128 shards, on 3 CPUs of an overloaded machine. Each latency is the median of 400 calls.

The first and third prototypes work by moving the commit out of the snapshot: a later `Read` in the watching transaction returned the old value. Today it returns the new one, so
the watch keeps its documented condition, a commit that the snapshot lacks. A caller that expects real-time order must read or scan the range in that transaction first.

### The fix: a watch after a read

All three prototypes tried to keep the API, which was the defect: a timestamp alone says nothing about a shard that has not served it. `changed_after_read` takes a read token instead,
and watches the keys and the range in it. That read has waited for the locks that could commit at or below its timestamp, and has raised the bound of every later prewrite.
So each write that it lacks is a version above it, on any leader and at any later time, with no added message.

A range beside the token must lie within the scanned page. Accepting a wider one, such as the whole prefix after a scan with `limit: 1`, was considered: that scan raises the bounds of
all shards, but waits for no lock beyond its page, so a prepared transaction could still be missed. The cost is that a watcher of a large prefix must scan it, with `keysOnly`.

The watch of one key without a tag went to every shard, so `LocateRange` now knows the range of one key. The old field stays in the `.proto` file only to be refused:
gRPC ignores an unknown field, and the watch would have become one for an entry.

Adding a watch no longer raises the leader's bound or asks the oracle, which only the gateway needed.
