# `status` said healthy while a hung disk stopped every commit

- Found by an independent tester (a model) of replication. The disk of one of two voters was frozen. For 24 s no write committed, but `status` exited with 0 and `/readyz` was 200.
- Cause: a hung sync could only make its node slow, in comparison with its peers. Their wait for the same commit is the reference, so it grew with the sync. `status` asked only for a leader that is not blocked.
- Fix: a sync that has not returned for 10 s blocks its node, without a comparison. `status` counts a group as not serving if its live voters are no majority without blocked storage.
- Cost: where every sync takes over 10 s, nodes now fail `/readyz` during it. For the first 10 s of the hang, `status` still says healthy.
- Tests, which failed before: `TestNodeWithAHungSyncThatEachCommitNeedsIsBlocked`, `TestGroupWhoseQuorumNeedsBlockedStorageIsUnavailable`.
