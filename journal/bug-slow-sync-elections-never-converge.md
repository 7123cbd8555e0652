# Elections do not converge if a needed voter's syncs take 0.8 s or more (open)

- Found by an independent tester (a model) of the core. With one node's syncs delayed by 0.8 to 1.3 s and the metadata leader's node killed, no write committed for 82 s, in 5 of 5 runs. With delays of 300 and 600 ms, writes resumed after 2 and 7 s.
- Probable cause: `internal/multiraft/round_trip.go` scales the election timeout by the network's round trip only, but a vote also waits for a sync.
- No fix has been attempted.
- Test: `TestElectionConvergesWithAVoterWhoseSyncsAreSlow`, an expected failure.
