# A large transaction never committed over a slow client uplink

**Found by** an independent tester (a model) of the fixes to the transport and the memory limit.

**How it showed.** An `Update` of 9 MB at 10 Mbit/s made 8 or 9 attempts in 50 s and none committed. The error blamed a missing leader.

**Cause.** The timeout of 5 s included the time in the client's own send queue. A leader reports progress only once it has the whole request.
Each rerun queued all bytes again.

**Fix.** Once a call is 500 ms old, the router asks the pool for the backlog of its connection, and restarts the timeout whenever more of those
bytes have been sent. Later bytes do not count, so a call that its leader ignores still times out. The 9 MB now commit without a failure, and so did
all 10 transactions of 4 such writers at 30 Mbit/s.

**Cost.** A call behind a backlog fails that much later.

**Two suspected limits, refuted.** This fix gives no extension to a request for a timestamp, and no second one to a call that moves to another leader.
The [link delay](bug-slow-client-downlink.md) now covers both. With a timeout of 3 s and uploads of 5 s over real sockets,
`TestTimestampRequestOutlastsItsTimeoutBehindAnUpload` and `TestCallOutlastsItsTimeoutWhileItIsBeingSentToASecondLeader` passed without a further change.

**Tests.** `TestCallOutlastsItsTimeoutWhileItIsBeingSent` and `TestUnansweredCallTimesOutAfterItIsSent`.
