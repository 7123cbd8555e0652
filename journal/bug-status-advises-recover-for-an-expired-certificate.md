# `status` advised `recover --lost` for running nodes with expired certificates

**Found by** an independent tester (a model) of the clients.

**Symptom.** The certificates of three nodes expired, and the operator renewed and restarted one. `status` advised starting the other two, `recover --lost` or `node remove`, and never a renewal.

**Cause.** An expired node's report arrives only over [connections from before the expiry](bug-connection-outlives-its-certificate.md). Without one, the error of the handshake became part of the description, but not of the diagnosis.

**Fix.** The diagnosis gets those errors. A node that has presented an expired certificate runs, so its action is the renewal. So is that of a group without a leader that needs it, and no action names `recover` while such a node exists.

**Test.** `TestNodeWhoseHandshakeShowsAnExpiredCertificateNeedsARenewal`. The tester's scenario on real processes failed before the fix, and passes with it.

**Limit.** The table of nodes still shows such a node as down.
