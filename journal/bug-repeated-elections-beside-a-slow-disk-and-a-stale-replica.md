# Groups repeat their elections beside a slow disk and a stale replica

**Found by** an independent tester (a model) of the fixes. Open. The parent of b66e1579 has it too.

**Symptom.** One node's syncs take 7 to 12 s, and another restarts on a copy of its directory that is 1 s old. The third wins an election, loses its leadership, and wins again two terms later, every 42 to 96 s.
The first read succeeded after 203 to 301 s, or not within 300 s. With the current directory, it took 10 s. No loss was seen.
With an empty directory, each group has at most one election, but the first read takes 150 s at syncs of 6 s, and 330 s at 12 s. That case has no test.

**Cause.** Not established. The tester's guess: the new leader gets no answer from the slow voter, and the stale one does not follow it yet, so it fails its quorum check.
The test reproduces the repetition with one group in virtual time, so it needs only package multiraft. No fix was attempted.

**Test.** `TestGroupElectsOneLeaderBesideASlowDiskAndAStaleReplica` is an expected failure: 4 terms have a leader within 5 minutes. The group accepts a write once the disk is fast again.
