# Beside a demoted node, a stale copy from before a rebuild stopped the cluster

- Found by an independent tester (a model) of earlier bugs. Node 3 was dead and demoted, and node 2 started on a copy from before its disk was replaced. No group had a leader until `recover`, although node 1 had every write.
- Cause: the copy has earlier replica IDs, so a vote request replaces its replicas with empty ones. An empty vote needed three nodes to confirm the candidate's log, in case the voter was removed long ago.
- Fix: a candidate that is trusted, and one of two voters, skips that check. An empty directory beside a demoted node now resumes too.
- Safety: every commit of that configuration needs the candidate, and so does every commit of the next joint one. It cannot hold the entry that ends the joint configuration without knowing that its start is committed, and Raft does not campaign before applying that. Being trusted, it has all that it acknowledged. A restarted candidate, or one in a joint configuration, still needs the check.
- The election model passes its default and slow cases with the new rule. The mutant that extends it to a restarted candidate has a violation. The large cases were not searched again.
- Cost: none measured.
- Tests: `TestCopyFromBeforeARebuildResumesBesideADemotedNode` failed before. `TestRestartedVoterOfTwoWaitsForTheDemotedNodeBesideAnEmptyVoter` fails without the condition of trust. `TestTrustedVoterOfAJointConfigurationCountsNoUncheckedEmptyVote` passes even without the other condition, because the incoming three voters have no quorum in its scenario.
