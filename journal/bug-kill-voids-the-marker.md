# `kill -9` during a slow sync voided the marker of an intact disk

- Reasoned in `replication-review.md`, and shown on processes by an independent tester (a model) of node identity. A shard moved while one voter's syncs took 15 s. That voter was
  killed and another died, and the shard then waited for `recover`.
- Cause: a marker was valid only if the disk had reached the fence. The fence has only to show that no later process of the node has run, which the disk's contents do not decide.
- Fix: the marker's upper bound is now the highest position that the process has written, and it is compared with the fence. It carries over to a resumed process. A trusted follower
  that has not even received the entry raises the bound when a heartbeat says that the fence is committed. The marker's layout is unchanged.
- The second window was a write that replaces uncommitted entries with those of an earlier term. The upper bound no longer falls, and the lower bound falls with that write.
- Rejected: accepting every marker that a trusted process has left. The fence of a pre-vote names a future term, so a later process can get the same one.
  An unsynced entry of a new epoch does not count either, since the disk may also lack that epoch.
- The model now also resumes a trusted replica with the highest position that existed when it stopped, and finds no violation in its default cases, nor in the 7 large cases with markers that were run.
- Tests: `TestMarkerOfARunningReplicaSurvivesAnotherNodesRejoin`, `TestMarkerSurvivesAKillWhileAnEarlierTermReplacesEntries`,
  `TestHeartbeatKeepsAMarkerValidOnlyForACommittedFenceOfAnotherNode`, `TestUnsyncedEntryOfANewEpochKeepsNoMarkerValid`.
