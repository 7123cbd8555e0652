# Elections kept splitting at round trips above 40 ms

- Found by an independent tester (a model) of replication. Three nodes were 110 ms apart. The preferred one had missed its demotion, and all were restarted. One run had no leader after 240 s, in term 412. Separately, `TestNoNodeIsSlowAtAUniformLongRoundTrip` failed 3 of 80 runs.
- Causes:
  1. `campaignSoon` starts the voters' campaigns 20 ms apart, and such campaigns never withdrew. If both votes are needed, a round trip above 40 ms split the vote every time, also after each disconnect of a leader.
  2. A starting preferred node repeats its pre-vote every 200 ms. If its log was behind, each one restarted the campaigns of the voters, before any random timeout, and discarded the probe that confirms an empty voter.
- Fix:
  - Every campaign withdraws for a coinciding one, but not twice in a row. This replaces the two conditions under which it did.
  - The order of the cluster map decides who withdraws, instead of the replica ID. The starting preferred node, which repeats its campaign, is then the one that continues.
  - The pre-vote of a replica that is behind starts a campaign only if its sender is a voter, and no pre-vote is in progress.
- Safety: only the start of campaigns changes, and no rule for a vote.
- Cost: a candidate that withdraws for one that cannot win loses one election timeout. Beside a node of the previous release, which orders by ID, two coinciding candidates can both withdraw once.
- Tests, with 10 seeds at each of 7 round trips from 30 ms to 1 s. Of the 70 runs, 25 of `TestPreVotesOfADemotedNodeDoNotPreventAnElection` failed before, 40 of `TestPreVotesOfALaggingVoterDoNotPreventAnElection`, and 60 of `TestDisconnectOfTheLeaderDoesNotSplitTheVote`. `TestNoNodeIsSlowAtAUniformLongRoundTrip` now fails 0 of 400 runs (`-degradation-seeds 200`).
- `TestRunningVotersElectALeaderAfterRandomRestarts` combines random crashes and graceful stops, unequal round trips and a blocked link. It failed 44 of 300 seeds before this fix and [the relaying of votes](relayed-votes.md), and 0 of 4,000 after them.
