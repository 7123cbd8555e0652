# Groups repeated their elections beside a slow disk and a stale replica

**Found by** an independent tester (a model) of the fixes. The parent of b66e1579 has it too.

**Symptom.** One node's syncs take 7 to 12 s, and another restarts on a copy of its directory that is 1 s old. The third won an election, lost its leadership, and won again two terms later, every 42 to 96 s.
The first read succeeded after 203 to 301 s, or not within 300 s. With the current directory, it took 10 s. No loss was seen.

**Causes,** from a trace of the messages. Both come from [the vote without a sync](bug-hung-voter-blocks-an-election.md), which does not count beside a stale voter, so that the election lasts for the whole sync.

1. A blocked node handles pre-votes while it syncs its vote. One from the stale replica, whose log is shorter, made it campaign. That campaign took effect with the same sync as its vote, and deposed the winner.
2. A leader steps down if a rejoin has waited for a blocked disk for 10 s, to win again with an unsynced vote. It did so for a stale replica too, with which it cannot.

**Wrong guess.** The leader never failed its quorum check, since heartbeat responses wait for no sync.

**Fix.** `campaignSoon` starts nothing while the vote is being synced, like the election timer. A leader does not step down for a stale or empty replica. Both only omit campaigns, and change no rule for a vote.

Seconds until a leader serves, in virtual time with 8 seeds. A write is two syncs.

| write | before | after | with an empty directory, unchanged |
| --- | --- | --- | --- |
| 14 s | 126 to 164 | 41 to 70 | 55 to 69 |
| 24 s | 215 to 275 | 71 to 119 | 71 to 119 |

On three processes with 4 groups and syncs of 7 s, in two runs each, a scan failed for 240 s before, during 10 and 11 elections. It now succeeded after 130 and 214 s, and 3 and 4 elections.

**What remains** is a known issue. The election and the first commit need the slow disk, for 3 to 5 writes in a row. With an empty directory, the tester's first read took 150 s at syncs of 6 s, and 330 s at 12 s.

**Test.** `TestGroupElectsOneLeaderBesideASlowDiskAndAStaleReplica` fails without either change. `TestGroupServesWithinAMinuteBesideASlowDiskAndAStaleReplica` is an expected failure for the remaining wait.
