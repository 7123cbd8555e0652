# The gateway's `Abort` waited 5 s for an unavailable secondary

- Found by an independent tester (a model) of the core. 1,500 calls for transactions with a healthy primary each took over 4 s and filled the call budget, so a read of a healthy shard took up to 3.5 s.
- Cause: the call gate checks only the primary's shard, but `Abort` waited for every `Finalize` until the request timeout. The gateway did not [yet](bug-abort-leaves-locks.md) report a pending cleanup.
- Fix: the gateway's `Abort` cancels a `Finalize` once the router considers its shard unreachable, which takes a second at the start of an outage and no time afterwards. No request outlasts the reply.
- Cost: after an outage of 1 to 5 s, the shard resolves the locks itself, as it does after a longer one. The Go client's `Abort`, which reports `ErrCleanupPending`, still waits.
- Rejected: a reply as soon as the primary has answered. On a healthy cluster, locks would outlast the reply, a secondary could not report a wrong primary, and the remaining requests would need a bound of their own.
- Tests: `TestGatewayAbortDoesNotWaitForAnUnavailableSecondary`, which failed before the fix, and `TestAbortOnReachableShardsCancelsOnlyRequestsToUnreachableShards`.
