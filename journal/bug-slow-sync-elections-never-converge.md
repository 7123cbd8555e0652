# Elections did not converge if a needed voter's syncs took 0.8 s or more

- Found by an independent tester (a model) of the core. With one node's syncs delayed by 0.8 to 1.3 s and the metadata leader's node killed, no write committed for 82 s, in 5 of 5 runs.
- Cause: a vote waits for a sync, but the timeouts covered only the network.
  1. The candidate abandoned its term before the slow vote arrived.
  2. A replica timed out, or granted a pre-vote, while it synced its vote. Both took effect at the end of that sync, and deposed the winner.
  3. The winner of a forced election sends nothing before its first sync, so a slow one fails the quorum check.
- Fix, in the same order. It only delays campaigns and drops pre-vote requests, and changes no rule for granting or counting a vote.
  1. A candidate that times out probes the voters at each tick. The response waits for the same sync and follows the vote, so the candidate abandons
     its term once a quorum, or every voter, has answered. After 64 timeouts, about a minute, it does so anyway.
  2. A replica without a leader stops its timer and ignores pre-vote requests while its term or vote is unsynced.
  3. That leader is not ticked until the sync.
- Second defect, visible after the fix: the leadership kept returning to the slow preferred node, because the fast leader's wait for that node raises the
  reference of package health. At 3 s, two shards had 5 elections each in 150 s. A leader now keeps the leadership while a voter is down and its last commit took
  an election timeout. In 6 later runs of 150 s with one slow node, 3 of the 12 leaderships that it prefers still returned, once each. The reason was not examined.
- Rejected without an attempt: scaling the timeout by reported sync times, since a hung disk that no quorum needs would delay elections. Also a backoff per failed
  term, which wastes several slow syncs in every election.
- Wrong guess: the first test required a constant leader among disks that differed by up to 10 s, and failed. It now makes them equal after the election.
  If all disks take 3 s or more, leaderships still move: up to 11 times in 600 s of virtual time with unequal disks, and twice with equal ones.

Seconds until the first write on 3 processes, one of them killed, in one run each. A write then takes two to four syncs.

| sync | one slow node | one that slows at the kill | all slow |
| --- | --- | --- | --- |
| 0.8 s | 6 | 7 | 6 |
| 1.3 s | 12 | 12 | 9 |
| 3 s | 27 | 28 | 40 |

- Cost: one more round trip after a split or lost vote. In virtual time, with 200 seeds on 3 and 5 voters, the median, p90 and maximum of the failover are unchanged after a crash,
  a disconnect and a partition of 30 s. With 20% of the messages lost, the p90 rose from 2.9 to 3.1 s on 3 voters. Probing once per timeout, the first attempt, gave 3.4 s.
- Tests: `TestElectionConvergesWithAVoterWhoseSyncsAreSlow`, all 72 cases of which failed before, and the others in `slow_sync_election_test.go`.
