# A round trip of 3 s left no leader

**Found by** reasoning about the [election model](election-model.md).

**How it showed.** At a round trip of 3 s between all nodes, the terms rose and no replica served for a minute. At 1 s the same group got a leader.

**Cause.** The timeouts of an election follow the round trip to the most distant voter, but only up to 1 s, so that one slow voter does not delay the others.

**Fix.** They also follow the round trip to the nearest quorum, up to 5 s. A slow voter that no quorum needs still adds at most 1 s per round trip. No rule for a vote changes.

**Limits.** Four faults on 3 and 5 voters passed at 1.5, 2 and 3 s with 8 seeds each, in virtual time and without clients, whose own timeouts were not tested at that distance.
At 5 s, one of 8 runs still had elections 3 minutes after a power loss with a lost disk. That was not examined.
Real nodes [cannot connect above 2 s](bug-no-connection-at-a-round-trip-of-seconds.md).

**Tests.** `TestElectionConvergesAtARoundTripOfThreeSeconds` failed before. `TestGroupRecoversFromFaultsAtARoundTripOfSeconds` has the faults.
