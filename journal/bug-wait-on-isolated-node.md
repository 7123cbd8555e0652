# `Wait` on an isolated node answered `fired: false`

**Found by** an independent tester (a model) of the gateway, and another of recorded histories.

**How it showed.** A node was cut off from its peers. Its `Wait` reported no event for an entry that the majority had committed, so a worker stayed on that node.

**Cause.** The gateway turned every timeout into `fired: false`, while the watch session retried its unreachable leader.

**Fix.** At its timeout a wait asks each leader for a response, and fails with `unavailable` if one has not come within 5 s. The response must be to a request
after the one that added the watch, since a leader examines a new range only at the end of its batch. It costs one or two round trips per timeout.

**Wrong guess.** The first test expected `unavailable` right after the peers stopped. A node that leads the shard still confirms until it steps down, about an
election timeout later. The next call misses nothing.

**Test.** `TestWaitWithoutLeaderIsUnavailable`.
