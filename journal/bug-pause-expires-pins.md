# A pause of the servers destroyed the snapshots of open transactions

**Found by** an independent tester (a model) of transactions.

**How it showed.** After SIGSTOP of all nodes for 13 s, the next read of an open transaction got `ErrTxnTooOld`, although its client had kept renewing its pin.

**Cause.** The metadata leader's timer could run before the renewals that waited in its sockets, and counted the pause as elapsed time.

**Fix.** The retention clock advances by at most two report intervals at a time. A pause thus lengthens the retention of versions and outcomes by its duration.

**Test.** `TestPauseOfTheLeaderExpiresNoPin`.
