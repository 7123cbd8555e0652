# Locks took a node to four times its memory limit

**Found by** an independent tester (a model) of the versioned store. Prepared transactions of 1 MiB that were never decided took all three nodes to 1,050 MiB, with a limit of 256 MiB.
32 concurrent updates of 9 MiB reached 677 MiB, and 16 of 100,000 keys 552 MiB.

**Cause.** The limit was 64 MiB per shard. It omitted the overhead of a lock, the prewrites that waited or were in flight, and the node's other replicas.
A lock also aliased the frame or log entry that it came in, so a small one could retain 1 MiB.

**Fix.** Package `lockbudget` counts the locks of all replicas of a node, and a prewrite of 16 KiB or more reserves its memory first. A lock copies its key and value.
A plain refusal was rejected: concurrent transactions would each take a part of the budget and then all abort. So a prewrite waits, in order of age and without its body,
and the oldest transaction may overdraw the budget. [Architecture](../docs/architecture.md#memory) has the rules.
A follower cannot refuse an entry, so one that is far above its budget says so in its Raft responses, and the leader refuses large prewrites. Small locks have no such report.

The abandoned transactions now peak at 131 MiB, with a refusal after 19 of them. Those of 100,000 keys peaked at 219 MiB. Those of 9 MiB still reached 356 MiB, which led to
[the wait for the collector](bug-garbage-exceeds-memory-limit.md).

That report did not bound the memory: beside leaders with 4 GiB, a follower with 256 MiB peaked at 658 to 739 MiB. [Checkpoints now store the values](bug-lock-values-stay-in-memory.md).

**Cost.** One allocation and copy per prewrite on each replica. A prewrite that waits is sent twice, or more often after 15 s. Few large transactions run at once under a small limit:
32 writers of 9 MiB committed 1 to 2 per second at 256 MiB, on a machine with a load average above 100. Abandoned large transactions block other large ones until their TTL ends.

**Tests.** `TestAbandonedTransactionsAreRefusedWithinTheMemoryLimit`, `internal/shard/admission_test.go`, `internal/lockbudget`, `TestLeaderKnowsTheMemoryShortageOfALiveFollower`.
`TestReplicaIsRebuiltWhileLargeTransactionsArePrepared` needs 36 MiB of locks, so its nodes now have 640 MiB instead of 256.
