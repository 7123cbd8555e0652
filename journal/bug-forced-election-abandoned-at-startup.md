# After `recover`, a restarted node abandoned each forced election on a slow link

- Found by an independent tester (a model) of the core: at round trips of 200 to 800 ms, the metadata group had no leader 60 s after `recover` on a rebooted node.
- Cause: a preferred leader campaigns every two ticks after its start, until it has enough votes by the ordinary rules. Its next pre-vote therefore ended the forced election before the votes had returned.
- Fix, which the tester proposed: a forced election ends that phase and restarts the election timer, which scales with the round trip.
- Test: `TestForcedElectionOfARebootedNodeConvergesAtALongRoundTrip`. Before the fix, only its round trip of 1 s failed.
