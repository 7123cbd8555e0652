# `recover` on a rebooted node destroyed current replicas, or split a shard

- Found by independent testers (models) of membership changes and of node identity. A rebooted node with an outdated configuration was elected with the
  empty vote of a former member. It replaced a running replica that had later writes, or led a second group beside the real one.
- Cause: a forced candidate skipped the log check of empty voters altogether, and ignored the cluster map.
- Fix: `recover` first fetches the newest map from all nodes that answer. A forced candidate then probes its voters and the desired nodes. It does not proceed if one has later
  entries or a newer map, or if the silent ones could be a majority of a later configuration. A forced vote also counts for another candidate, so the replica with the later entries wins.
- Cost: with a dead node, a forced election waits 4 election timeouts for its answer. A learner or a removed replica with later entries delays the election until
  the candidate has [copied them](bug-writes-only-on-a-non-voter.md).
- `TestForcedTrustOutlastsThePendingRemovalOfItsElector` dropped all probe responses to make the log check fail. It now drops those of one node, with the same effect.
- Tests: `TestForcedElectionYieldsToAReachableReplicaWithLaterEntries`, `TestForcedElectionDoesNotSplitAGroupThatHasMoved`,
  `TestForcedTrustOfCurrentDisksLosesNothingUnderRandomFaults`.
