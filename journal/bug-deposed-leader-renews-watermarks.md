# A deposed metadata leader renewed watermarks that lacked a recovery fence

- Found by a model that read the code for the fix of the [paused primary](bug-paused-primary-misses-recovery-fence.md). Reproduced with nodes in virtual time, not with real processes:
  a primary that reached only the deposed leader committed a transaction below the fence without a lock check.
- Cause: a deposed leader answers reports until its quorum check fails, and each response renewed the watermarks for 2.5 s.
- Fix: the leader confirms its leadership every 250 ms, and the 2.5 s count from the start of the latest successful confirmation. It still answers at once, with the remainder in `watermarks_ttl_ns`.
- Cost: four more rounds of heartbeats per second in the metadata group. By calculation, watermarks expire between reports from a round trip of about 0.6 s instead of 1.5 s,
  and for one more report interval if a report precedes a new leader's first confirmation. Meanwhile, a commit of several shards takes one more round trip and needs all of them.
- Failed attempt: a confirmation before each response failed `TestDistantNodesReceiveWatermarks` and `TestRegistrationIsIdempotentAndAnsweredOnlyWhenCommitted`.
- Tests: `TestPrimaryDoesNotCommitWithTheWatermarksOfADeposedLeader` (before: committed instead of aborted), `TestWatermarksOfADeposedLeaderExpireBeforeALaterBroadcastEnds`
  and `TestUnconfirmedLeaderReturnsExpiredWatermarks`. They replace the expected failure `TestDeposedLeaderReturnsNoWatermarks`, which required the design of the failed attempt.
