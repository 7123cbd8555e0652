# One full disk made `recover` hang with every shard closed

**Found by** an independent tester (a model) of `recover`.

**How it showed.** A lagging survivor had 40 MiB free and needed snapshots of two shards. The command timed out, and six healthy shards stayed closed.
Beside a log that was blocked on a full disk, it timed out without naming the node.

**Cause.** No shard reopens until all have committed in the new generation, and nothing checked before the irreversible step that they can.

**Fix.** Each log's description has the size of its snapshot. Before the freeze, the run refuses a node that has no room for the snapshots without which a group has no majority, or
whose storage is blocked on an exhausted disk. A cancelled run names the nodes that it waits for.

Leaving the lagging replica out of the voters would need no estimate. It was rejected, because the shard would acknowledge writes on one disk, and
[stop at that node's next restart](bug-only-voter-needs-recover.md).

**Tests.** `TestRecoverRefusesASnapshotThatDoesNotFit` timed out waiting for shard 1 before the fix. `TestRecoverRefusesALogThatIsBlockedOnAFullDisk` froze the cluster, and
`TestCancelledRecoverNamesTheNodeThatHasNotAnswered` named no node.

**Cost.** The size is an estimate from the source's tables, and a node of the previous release reports none. A disk that fills during the run still blocks it until space is added.
