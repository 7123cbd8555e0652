# A connection outlived its certificate

**Found by** an independent tester (a model), with [bug-expired-certificate.md](bug-expired-certificate.md).

**Cause.** TLS checks validity only in the handshake. There is no revocation list, so expiry is the only end of a client's rights, and an open connection kept them.

**Fix.** A node closes the connection of a `client` or `admin` certificate when any certificate of its chain expires.

**Open: nodes.** Connections between nodes stay. A node with an expired certificate blocks itself, and `status` learns that only through them.
So an open connection of a stolen node key outlasts its certificate (`TestConnectionEndsWithItsNodeCertificate`, an expected failure).

**Failed attempt** (8cdf3812, reverted except for the [end of waits at the CA's expiry](bug-wait-outlasts-an-expired-client-certificate.md)). Both sides closed every connection at the expiry of the other's chain. An independent tester (a model) found two regressions:

- The report of an expired node no longer arrived. `status` took it for dead, and advised the irreversible `node remove` or `recover --lost` instead of a renewal.
- Its peers disconnected it, but its HTTP and gRPC clients stayed connected, and each of their calls failed.

Another attempt needs `status` to recognize the handshake's error, and the expired node to close its accepted connections.

**Tests.** `TestConnectionEndsWithItsClientCertificate`, and `TestExpiredNodesKeepTheirGatewayAndStatusAdvisesRenewal` for both regressions.
