# The end of the pre-vote hold split the vote

**Symptom.** At 2670944d, the simulator's seeds 5511 and 9127 with `-splits` had no commit for 3.0 and 3.2 s after a restart beside a dead node. 3 s are promised.

**Wrong guess:** late demotions, or the splits. The dead node had been demoted, and splits only add groups, of which one suffices.

**Cause.** A restarted replica [holds its pre-votes](bug-copies-from-before-a-growth.md) for 0.7 s, its own included. The other voter campaigns meanwhile, and withdraws
only once. At the end of the hold the replica granted that request and then won its own pre-vote, in one instant. Both became candidates, and the next election came
0.7 to 1.2 s later. Cluster version 5 has the same bug.

**Fix.** The replica's own pre-vote comes first. If it wins, it has the next term and rejects the held request. Otherwise it grants it as before.

| rejected, by reasoning | why |
| --- | --- |
| Drop the held request. | The replica's own campaign may be unable to win, and the sender would repeat its request only after an election timeout. |
| Drop the replica's own pre-vote. | The sender may have stopped since. |

`TestEndOfThePreVoteHoldSplitsNoVote` failed before. With only this change to 2670944d, the two seeds commit after 2.9 and 1.3 s.

**What remains.** In seed 5511 all groups had leaders after 1.1 s. The rest is the [budget of pings](load-control.md) of an idle client: four rounds per second, shared by its
searches. It had five, each of which first asked dead nodes, and waited 1.3 s for their next rounds.
