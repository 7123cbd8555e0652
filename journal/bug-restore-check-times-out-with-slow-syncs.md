# After `recover`, no timestamp was issued while a needed voter's syncs took 2 s or more

- Found by an independent tester (a model) of elections. All groups had leaders, but nothing was read or written for 150 s.
- Cause: the restore check of the metadata group gave each shard a fixed 2 s for a response that follows a commit.
- Fix: the timeout doubles whenever it expires, up to 4 minutes. Other errors leave it as it is. The script then passed in 44 s with syncs of 2 s, and in 55 s with 3 s.
- The other steps after `recover`, from reading: the fence broadcast ends at its deadline with or without a response, and a repeated announcement is answered at once if the broadcast has ended. Neither needs a commit within one attempt.
- Cost: after a long outage of a shard, a request that is lost without an error is repeated later than before.
- Test: `TestRestoreCheckWaitsForShardsWithSlowCommits`.
