# An enqueue committed below its tenant's partition count

**Found by** an independent tester (a model) of the clients and the job queue, without a fault.

**Symptom.** A producer took its snapshot before the first `Enqueue` under a new partition count. A snapshot from between the two had the job, but
`GetCounts` returned 0. A backup of such a snapshot restored jobs that no worker with a lower count ran.

**Cause.** The queue stores the count in a separate transaction and caches it, and assumed that the caller's later commit was ordered after it. But a commit
without validations takes the highest bound of its own shards, which can be just above its snapshot.

The store is correct. The producer overlaps both other transactions and does not read the count, so "producer, reader, count" is a strictly serializable
order, and `docs/protocol.md` allows it. The queue had a dependency that it did not declare.

**Fix.** Each cached count has the timestamp from which all snapshots have it. `getStoredCount`, which every write of a partition passes, gives that to
`Txn.CommitAfter`. A commit with an older start timestamp then requests a fresh one in parallel with its prewrites, as one with validations does. A `Txn` that
hides the Go client ignores a cached count that is later than its snapshot, and reads the key.

Two alternatives were rejected without an attempt. Reading the count in every such transaction makes the first `Enqueue` after `Begin` conflict with its own
side transaction. A fresh timestamp for every commit gives up the one-phase commit, as [measured before](bug-watch-misses-a-commit-below-its-snapshot.md).

**Elsewhere**, by reading. Each writing transaction of `Migrate` and `Repair` begins after the one that it depends on has ended. `backup` only reads, and `restore` keeps no
snapshot across its transactions. The Python and Node.js examples write to partition 0, or to the partition of an entry that they have read.

**Cost.** A transaction whose snapshot precedes the moment at which its `Queue` learned a count commits without a delegate and in two phases. If it hides the Go client and
its snapshot lacks the count, it gets `ErrConflict`.

**Tests.** `TestEnqueueCommitsAfterItsPartitionCount` failed in all three cases. `dependency_test.go` in `internal/coordinator` covers the one-phase and delegated paths.
