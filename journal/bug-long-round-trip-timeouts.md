# A failed condition and `status` got no answer at a long round trip

**Found by** an independent tester (a model) of large and distant clusters, as a suspicion.

**How it showed.** At a round trip of 750 ms, 5 of 5 calls of `PutIf` with a false condition had no answer in 20 s, and `status` failed.

**Cause.** A failed condition waits for a timestamp from after its arrival. After 500 ms the leader answered `BLOCKED`, and the repeat started that wait again. The leader also gave the oracle only 1 s.
`status` allowed 2 s for a dial, a handshake and a request, which take three round trips, or four with TLS.

**Fix.** The leader keeps such a request and answers `QUEUED`, until a request to the oracle fails, after 5 s. Commands allow their first contact 4.5 s, and later queries twice what it took, from 2 to 4.5 s.

At 750 ms, 8 of 8 such calls then ended in 4 to 9 s. At 1 s, 7 of 8 did in 7 to 16 s; the last reached its timeout of 20 s while a node that was judged slow transferred its leaderships.

**Cost.** A command whose endpoints are all silent fails after 4.5 s instead of 2 s.

**Test.** Script `distant_oracle`; `TestStatusReachesDistantNodes`.
