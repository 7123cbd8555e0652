# `Wait` on an isolated node answered `fired: false`

**Found by** an independent tester (a model) of the gateway, and another of recorded histories.

**How it showed.** A node was cut off from its peers. Its `Wait` reported no event for an entry that the majority had committed, so a worker stayed on that node.

**Cause.** The gateway turned every timeout into `fired: false`, while the watch session retried its unreachable leader.

**Fix.** At its timeout a wait asks each leader to confirm its watches, which the leader does once a quorum has acknowledged it. The wait fails with
`unavailable` if a confirmation has not come within 5 s. It costs two round trips per timeout.

**Failed attempt.** The first fix accepted any response, and put up with a deposed leader for an election timeout. An independent tester (a model) of the fixes
showed that the window has no such bound: a node that was paused for 10 s confirmed as soon as it resumed, 7 to 9 s after the commit.

**Test.** `TestWaitWithoutLeaderIsUnavailable`.

**An earlier sighting.** Two calls had [denied commits that were 40 s old](test-tools.md) during a partition, before this fix. That cannot recur on either side of a partition:
`fired: false` needs, from every watched shard, a leader that a quorum has acknowledged after the timeout, that has searched the range, and that knows the
outcome of each earlier lock in it. Such a leader has every acknowledged commit. `TestChangeWatchIsNotConfirmedByALeaderWithoutAQuorum` covers a change watch; it passed when it was written.
