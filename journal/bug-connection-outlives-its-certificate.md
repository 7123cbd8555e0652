# A connection outlived its certificate

**Found by** an independent tester (a model), with [bug-expired-certificate.md](bug-expired-certificate.md).

**Cause.** TLS checks validity only in the handshake. There is no revocation list, so expiry is the only end of a client's rights, and an open connection kept them.

**Fix.** A node closes the connection of a `client` or `admin` certificate when any certificate of its chain expires.

**Nodes.** The first fix left their connections open, so that `status` could relay the report of an expired node. A stolen node key therefore outlasted its certificate. Now both sides of every connection close it at the expiry of the other's chain.

**Cost.** The connections from before a renewal reconnect once, at the old expiry. `status` shows an expired node as down, with the handshake's error, unless its connections have an earlier certificate that is still valid.
With three real nodes whose certificates expired together, two of them renewed, none of 145 puts failed or took 500 ms, and a watch printed all. The third was healthy 6 s after its SIGHUP.

**Tests.** `TestConnectionEndsWithItsClientCertificate`, `TestConnectionEndsWithItsNodeCertificate`, `TestDialedConnectionEndsWithTheCertificateOfItsNode`.
