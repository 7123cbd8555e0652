# A wait continued silently after its client's certificate had expired

**Found by** an independent tester (a model) of the operator's tools: `primakv watch` printed nothing and kept running.

**Cause.** A node [closes the connection at the expiry](bug-connection-outlives-its-certificate.md), and refuses each new one. The router took that for an outage, which `Watch.Wait`, `WaitAndClaim` and the reruns of `Update` outlast.

**Fix.** That refusal is permanent, like the one of an outdated client, and ends those calls by the same rule: no node has responded for 3 s, and most nodes or seeds refuse. The error is `ErrUnavailable`, and names the expiry.
Two conditions keep every temporary case waiting:

- The node's TLS alert and the client's own clock must agree on the expiry, because one wrong clock can be corrected.
- The configuration has no `GetClientCertificate`, through which a Go program can reload its certificate. The command line reads its certificate once.

**Tests.** `TestWaitsEndAtTheExpiryOfACertificateThatCannotBeReloaded` waited until its timeout of 90 s before. It also checks that a reloading client continues.
`TestCertificateRefusalIsPermanentOnlyIfBothClocksAgreeAndNoReloadIsPossible` covers the clocks.

**The CA.** At its expiry the client refuses the node first, and gets no alert, so the wait still continued. That refusal is now permanent too if the client's own chain has expired, through its leaf, an intermediate CA or the CA.
Only the client's clock is available then: one that is ahead of both chains ends a wait with that error, if the client has no connection. On a real node with a CA of 12 s, `primakv watch` exited with 4 after 18 s.
`TestRefusalOfAnExpiredNodeIsPermanentOnlyIfTheClientHasExpiredToo` uses a real handshake.

**Limit, by reading.** A program whose `GetClientCertificate` never renews waits too.
