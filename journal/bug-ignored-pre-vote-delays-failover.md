# A failover after a power loss sometimes took over 1 s

- Found by `go test ./test/sim -run '^TestLatencyRecoversFromLostNode$' -degradation-seeds 30`, which failed 3 to 5 of 360 cases, on the loss of the oracle's node.
- Cause: the followers judge the leader's node by their own probes, and can forget it more than a tick apart. Raft ignores a pre-vote while it knows a leader, and the first
  candidate does not repeat its request. The group then waited for the campaign of the next follower in rank, and had a leader after 1.03 to 1.06 s.
- Fix: a follower keeps the latest ignored pre-vote, and handles it at the tick at which it knows no leader. A message of the leader that restarts the timer discards it.
  To Raft and to the recovery rules, that is a delayed message.
- A second cause showed in 1 of 540 further cases of a power loss: those different ticks cancelled the spacing by rank, two followers campaigned within 2 ms, and
  the split vote took until 1.9 s. In that first campaign, a pre-candidate that receives the request of a lower replica ID, whose log is not behind, now ignores its own pre-votes.
  If the other cannot win, that costs one campaign.
- Test: `TestPreVoteIsAnsweredOnceTheVoterForgetsItsLeader`, `TestSimultaneousFirstCampaignsDoNotSplitTheVote`, and the command above, with unchanged limits and seeds.
