# Above a round trip of 500 ms, an idle gateway refused every large `Commit`

**Found by** an independent tester (a model) of [the gateway's check of shards](bug-scans-at-the-start-of-an-outage-fill-the-gateway.md), whose last change had caused it. No release had it.

**Cause.** The check now includes the leader's confirmation by a majority, which is a second round trip, but still had the timeout of one: 1 s.

**Fix.** A plain ping accompanies the check, and its answer restarts the timeout. Doubling the timeout would have kept calls for a dead shard in memory twice as long.

**Test.** `TestLargeCommitIsAdmittedAtALongRoundTrip` failed before.

**Cost.** One more message per check.
