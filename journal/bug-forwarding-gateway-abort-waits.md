# The first `Abort` of a forwarding gateway waited for an unavailable secondary

- Found by an independent tester (a model) of the gateway, as a gap in [an earlier fix](bug-gateway-abort-waits-for-a-secondary.md). With two replicas of a secondary killed, the first `Abort` took 5 to 6 s on a gateway with a small share of the load, and 1 s on one with a large share. The outcome was correct, and later calls were fast.
- Cause: the router does not observe forwarded requests, so `IsUnreachable` needs a failed probe, which takes `slowCallAge` plus `RequestTimeout`.
- Fix: the gateway's `Abort` sends its requests directly to the shards, whatever its share. That includes the request to the primary, because the delegate's shard may be the unavailable one. The tester's script measured 5.02 s before, and 1.01 to 1.02 s in three runs after.
- Cost: those requests are not batched by a delegate. There is one gateway per node, and it already pings the leaders directly. A timestamp for an ID newer than the gateway's latest is still forwarded.
- Rejected without a trial: a shorter probe, which would change every client's behaviour under overload, and a fixed timeout, which would also cancel the `Finalize` of a slow shard that answers.
- Tests: `TestAbortOnReachableShardsBypassesTheDelegate`, which failed before the fix, and `TestFirstAbortOfAForwardingGatewayDoesNotWaitForAnUnavailableSecondary`, formerly an expected failure.

## A related suspicion: an `Abort` that precedes the primary record

Such an `Abort` learns no participants, and so finalizes none. A gateway commit has no locks then, because it prewrites the primary first
(`TestNoLockOutlastsAnAbortThatPrecedesThePrimaryRecord`).

The gateway also accepts the ID of a Go client's transaction, which prewrites in parallel. With its primary blocked, its 7 secondary locks
outlasted the reply by 0.4 s, until their shards asked for the outcome. The Go client's `Abort` without keys has the same limit. This stayed until [a later fix](bug-abort-leaves-locks.md):
the two kinds of ID look alike, so the `Abort` of a transaction that only read would have to ask every shard.
