# A connection outlived its certificate

**Found by** an independent tester (a model), with [bug-expired-certificate.md](bug-expired-certificate.md).

**Cause.** TLS checks validity only in the handshake. There is no revocation list, so expiry is the only end of a client's rights, and an open connection kept them.

**Fix.** A node closes the connection of a `client` or `admin` certificate when any certificate of its chain expires.

**Not changed.** Connections between nodes stay. A node with an expired certificate blocks itself, and `status` learns that only through them.
Closing them would also end all of a renewed node's connections at the old expiry. So an open connection of a stolen node key still outlasts it.

**Test.** `TestConnectionEndsWithItsClientCertificate`.
