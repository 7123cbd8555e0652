# A failed condition and `status` got no answer at a long round trip

**Found by** an independent tester (a model) of large and distant clusters, as a suspicion.

**Cause.** A failed condition waits for a timestamp from after its arrival. After 500 ms the leader answered `BLOCKED`, and the repeat started that wait again. The leader also gave the oracle only 1 s.
`status` allowed 2 s for a dial, a handshake and a request, which take three round trips, or four with TLS.

**Fix.** The leader keeps such a request and answers `QUEUED`, until a request to the oracle fails, after 5 s. Commands allow their first contact 4.5 s, and later queries twice what it took, from 2 to 4.5 s.

**Cost.** A command whose endpoints are all silent fails after 4.5 s instead of 2 s.

**Test.** Script `distant_oracle`; `TestStatusReachesDistantNodes`.
