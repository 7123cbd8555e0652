# A pause of a client aborts its commit in progress (open)

**Found by** a [review of replaced tests](review-of-replaced-tests.md).

**How it shows.** A commit has locked its primary and waits for another key. Its process pauses for 200 ms, and the commit gets `ErrTxnAborted`. `Update` and `WaitAndClaim` rerun it.

**Why no fix exists.** Take two runs that are equal until the client falls silent. In one it resumes after a time T, and in the other its machine has failed, which closes no connection. Until T the leaders receive the same
messages in both. If they remove the dead client's lock within T, they abort the live commit too. No other node can finish the commit for it, since only the client has the writes that it has not sent.
Any finite TTL therefore has a pause that aborts, and without one a dead client blocks its keys forever. A higher default would lengthen the wait behind every abandoned commit by the same time. `WithLockTTL` lets a caller choose.

**Test.** `TestLateHeartbeatAbortsNoLiveCommit` is an expected failure.
