# A large transaction never committed over a slow client uplink

**Found by** an independent tester (a model) of the fixes to the transport and the memory limit.

**How it showed.** An `Update` of 9 MB at 10 Mbit/s made 8 or 9 attempts in 50 s and none committed. The error blamed a missing leader.

**Cause.** The timeout of 5 s included the time in the client's own send queue. A leader reports progress only once it has the whole request.
Each rerun queued all bytes again.

**Open.** Expected failure: `TestCallOutlastsItsTimeoutWhileItIsBeingSent`.
