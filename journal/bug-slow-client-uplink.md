# A large transaction never committed over a slow client uplink

**Found by** an independent tester (a model) of the fixes to the transport and the memory limit.

**How it showed.** An `Update` of 9 MB at 10 Mbit/s made 8 or 9 attempts in 50 s and none committed. The error blamed a missing leader.

**Cause.** The timeout of 5 s included the time in the client's own send queue. A leader reports progress only once it has the whole request.
Each rerun queued all bytes again.

**Fix.** Once a call is 500 ms old, the router asks the pool for the backlog of its connection, and restarts the timeout whenever more of those
bytes have been sent. Later bytes do not count, so a call that its leader ignores still times out. The 9 MB now commit without a failure, and so did
all 10 transactions of 4 such writers at 30 Mbit/s.

**Cost.** A call behind a backlog fails that much later.

**Not changed.** Requests for timestamps keep their fixed timeout, also behind another transaction's backlog. A call that moves to another
leader or connection during its upload gets no second extension, and its transaction is rerun.

**Tests.** `TestCallOutlastsItsTimeoutWhileItIsBeingSent` and `TestUnansweredCallTimesOutAfterItIsSent`.
