# Repeated leader changes kept a dead client's lock forever

- Suspected in a review (by a model) of lock resolution, and reproduced in a test of one shard: a lock with a TTL of 60 s remained after 2 minutes of terms of 3 s.
- Cause: only the leader knew the time since the last heartbeat, so each new one started a full TTL.
- Fix: the leader replicates that time after 1 s, 2 s, 4 s and so on, and its reset by a heartbeat. Checkpoints store it. A new leader deducts it, but leaves a live coordinator 2 s to find it.
- Rejected: the followers' own clocks, which see no heartbeats and start again with the process.
- Cost: up to 10 log records per lock and heartbeat, batched per sweep, and only for a TTL above 2 s. Up to half of each term is not counted.
- Limit: a lock still stays while no term lasts for 2 s or its TTL, whichever is shorter.
- Tests: `TestLockExpiresDespiteRepeatedLeaderChanges` (`the lock remains with terms of 3s`) and `TestNewLeaderWaitsForTheHeartbeatOfAnAlmostExpiredLock` (still prepared).
  `TestHeartbeatRestartsTheTTLForLaterLeaders` guards against early expiry, and passed before too.
