# A watch missed the commit of a transaction that was prepared before it

**Found by** two independent testers (models) of the core. A writer called `Prepare`, a `View` called `Txn.Watch` and read nothing, and the writer called `CommitPrepared` before `Wait`.

**Symptom.** `Wait` never returned, in 3 of 3 rounds without a fault.

**Cause.** `Txn.Watch` [raises the bounds](bug-watch-misses-a-commit-below-its-snapshot.md) only of later prewrites. A transaction that already holds locks commits below the snapshot.
That fired a watch that the leader had at the time, but one that was added later searched only for versions above the snapshot.

**Fix.** The read of `Txn.Watch` returns a 64-bit digest of the older undecided transactions that hold a lock in the range on that shard. The watch carries that digest,
and the leader fires it when it is added if the digest has changed. That also covers a new session after a leader change. A lasting lock leaves the digest as it is.

On 3 nodes, the reproduction returns in 3 of 3 rounds. Beside a lasting lock and 30 later commits, `Txn.Watch` took 0.6 ms, and `Wait` did not return, also after a restart of all nodes.
It returned after `CommitPrepared` and another restart.

**Rejected designs**, none of which was built:

| design | defect |
| --- | --- |
| `Txn.Watch` waits for the locks | A lasting lock blocks it. |
| A shard with a lock counts as one without a bound, or watches from the lock's start timestamp | Beside a lasting lock, a version that the snapshot includes fires every watch at once: a busy loop. |
| The client polls the outcomes of the lock holders | Every waiter polls for as long as a lock lasts. |

**Cost.** Three new fields in wire messages. The leader makes one binary search per prepared transaction for that read, and again when it adds a watch with a digest.
`Wait` returns once without a change if such a transaction aborts before it, or if the transaction's own read has already waited for that commit.

**Tests.** `TestWatchReportsACommitThatWasPreparedBeforeIt` timed out. `TestLastingLockFiresNoWatch` excludes the block and the busy loop.

The gateway instead [watches after a read](bug-watch-misses-a-commit-below-its-snapshot.md#the-fix-a-watch-after-a-read).
