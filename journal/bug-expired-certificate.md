# One expired certificate stopped every new client

**Found by** an independent tester (a model) who followed bug reports of similar stores.

**How it showed.** 20 s after the certificate of the oracle's leader expired, 12 of 12 puts by new clients failed. `status` said to start the node.

**Cause.** Open connections outlive a certificate, so the node kept leading, but nobody could connect to it. Validity was checked only at the start and at SIGHUP.

**Fix.** The node verifies its chain once a second, and is [blocked](bug-leader-with-hung-storage.md) while that fails. `status` obtains the report of a node that it cannot connect to
through another node, and otherwise prints the connection's error.

`primakv cert` also issued certificates that outlasted their CA, and so failed before their stated expiry. It now ends them with the CA, prints the expiry, and refuses an expired CA.

**Not built.** A node could dial itself, which would also reveal other faults of its listener. Behind address translation, that may fail on a working node.

**Test.** `TestNodeWithExpiredCertificateLeadsNothingUntilRenewal`, `TestValidityCheckFailsOnceCertificateOrCAExpires`, `TestCertificateDoesNotOutliveItsCA`, `TestStatusSaysWhyNodeDoesNotAnswer`.
