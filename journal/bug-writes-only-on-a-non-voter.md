# `recover` could not keep writes that only a drained node or a learner had

- Found by reasoning, and shown by an independent tester (a model) of recovery: one node was down during a drain, and then the other two voters were lost. The drained
  node ran and had the acknowledged writes, but `recover` elected nobody until an operator emptied it.
- Cause: a replica that is no voter can win no election, and nothing passed its entries on without a leader.
- Fix: a forced candidate copies the committed entries of such a replica, or its checkpoint if its log no longer has them, and then holds the election.
- Rejected by reasoning: electing the replica itself needs a configuration that no log entry has made, which a failed election would leave on some replicas only.
- Limits: entries that the source does not know to be committed are not copied. The source serves only a replica that is a voter of its own configuration, and the candidate asks
  only its own voters and the nodes that the cluster map names.
- Tests: `TestForcedCandidateCopiesTheEntriesOfAReplicaThatIsNoVoter`, `TestCatchUpContinuesWithoutAPauseBetweenMessages`. The first replaces
  `TestForcedElectionDiscardsNoEntryOfARunningLearner`, which expected the election to wait.
