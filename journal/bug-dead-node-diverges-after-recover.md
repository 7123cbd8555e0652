# A dead node diverged, or stopped the cluster, when it returned after `recover`

- Found by an independent tester (a model) of membership changes. If the recovered node had missed one election, the returning replica kept other entries
  under the same terms and indexes, and scans changed with the leader. If it had missed more, the returning replica won every election and never served.
- Cause: `recover` made the replica trusted, and it campaigned in its own next term with the vote of an empty node.
- Fix: the high 40 bits of a term are an epoch. An election that needs a forced vote takes the first term of a new epoch, which is at least the operator's
  clock in hundredths of a second. The epoch travels with every message and is stored in the log. A replica whose log ends in an earlier one must rejoin, and cannot win.
- A second defect, found while reading the code: a replica ID contains a log index, so a returning node could hold a replica or a tombstone above every ID that
  the recovered log would assign, and ignore its leader. Incarnations are now ordered by epoch first.
- Rejected: counting epochs up from the recovered replica's own. Two recoveries that reach no replica of each other would get the same one. The clock orders
  them; if it has gone back between the two, the earlier recovery prevails when its node returns.
- Rejected: raising the fence in the vote request, as a recovery quorum does. That voids the marker of the voter that the forced majority needs.
- Cost: terms have up to 19 digits after a recovery. If the forced leader fails before a follower has its first entry, `recover` may have to be repeated.
- The first version of `TestRecoverHistory` ran `recover` once per node, and failed in 1 of 4 runs: a leader had not yet stepped down, so the command found no replica to recover.
  The second took a successful scan for a recovered shard, which such a leader also serves. It now repeats the command until every shard commits.
- Tests: `TestReplicaFromBeforeAForcedElectionIsReplaced`, `TestForcedLeaderReplacesAnIncarnationThatItHasLost`, `TestReplicaThatOnlyALostEntryHasAddedIsDestroyed`,
  `TestLaterOfTwoIndependentRecoveriesPrevails`, `TestModelWithAForcedElection`, `TestDeadNodeReturnsAfterRecover`, `TestRecoverHistory`.
