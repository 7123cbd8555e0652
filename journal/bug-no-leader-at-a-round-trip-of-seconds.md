# A round trip of 3 s leaves no leader (open)

**Found by** reasoning about the [election model](election-model.md).

**How it shows.** At a round trip of 3 s between all nodes, the terms rise and no replica serves for a minute. At 1 s the same group gets a leader.

**Cause.** The election timeout is designed for round trips of up to 1 s, and has no flag.

**Tests.** `TestElectionConvergesAtARoundTripOfThreeSeconds` is an expected failure. No fix was attempted in this release.
