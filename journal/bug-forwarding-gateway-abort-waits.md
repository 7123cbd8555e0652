# The first `Abort` of a forwarding gateway waits for an unavailable secondary (open)

- Found by an independent tester (a model) of the gateway, as a gap in [an earlier fix](bug-gateway-abort-waits-for-a-secondary.md). With two replicas of a secondary killed, the first `Abort` took 5 to 6 s on a gateway with a small share of the load, and 1 s on one with a large share. The outcome was correct, and later calls were fast.
- Cause, from reading the code: the router does not observe forwarded requests, so `IsUnreachable` needs a failed probe, which takes `slowCallAge` plus `RequestTimeout`.
- No fix has been attempted.
- Test: `TestFirstAbortOfAForwardingGatewayDoesNotWaitForAnUnavailableSecondary`, an expected failure.
