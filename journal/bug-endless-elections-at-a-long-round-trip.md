# Rebooted nodes elected leaders forever at a round trip of 500 ms

- Found by an independent tester (a model) of large and distant clusters. After a power loss, three nodes won 97 to 257 elections in 90 s and committed nothing.
- Cause: a recovering follower's first Raft response takes two round trips, and the leader's quorum check came after 1 s. In virtual time, candidates also timed out
  before their votes and probes returned, and at 1 s a group did not even replace a dead leader.
- Fix: the health probes already measure the round trips. A campaign's timeout, with its random part, is scaled to at least three round trips to the most distant
  reachable voter, and a new leader passes the quorum checks within that time. The detection of a failed leader and the first campaign after it are unchanged.
- Rejected: counting rejoin requests for the quorum check. A leader with only followers that it cannot accept would never step down. Also rejected: a backoff
  after failed campaigns, which would delay the election after every long outage.
- Cost: while a reachable voter takes more than about 250 ms to answer probes, a failed campaign is repeated later, after 3 to 5 s at most.
- Measured on 3 processes: a write succeeded 11 s after the restart at 500 ms, and after 27 s at 1 s, in one run each on a busy machine.
- Test: `TestElectionsConvergeAtALongRoundTrip`.
