# A crash of a forced election's winner left its groups without a leader

**Found by** an independent tester (a model) of the recovery fixes.

**How it showed.** One node was down, another had rebooted, and the operator ran `recover`. The winner got `kill -9` within milliseconds of its election.
With all three nodes running on their disks, 13 to 19 of 49 groups stayed without a leader until `recover` ran on two nodes.

**Cause.** The winner raised its epoch when the votes arrived. Its messages spread the epoch before its first entry was durable. After the crash, every log
ended in the earlier epoch, so every replica was superseded and could win no election.

**Fix.** The winner writes the epoch in the log record of its first entry, and raises it in memory once that record is synced. A leader sends nothing until
its log durably ends in the epoch of its term. Whenever a replica knows of an epoch, some log therefore ends in it. Rule 8 is unchanged: each entry that
a forced leader stores or sends comes with the epoch.

The wait applies to ordinary leaders too. Voters of a forced election can elect one in the next term, whose older entries replace the winner's first.
If it then crashed before its own sync, no log would end in the epoch. The model shows this with the mutant `onlyAForcedLeaderSyncs`.

**Rejected.**

- Letting a superseded replica win with the votes of all voters. In an obsolete configuration, all voters can be from before the recovery.
- Raising the epoch in a later record than the entry. After a crash between the two, a stale log would win an ordinary election and supersede nobody.

**Cost.** The first leader of an epoch sends its first messages one sync later. No format changes.

**Remains**, by reasoning. If the winner loses its disk after a follower has stored the epoch and before any has the entry, `recover` must be repeated.

**Tests.** `TestGroupResumesAfterACrashOfTheWinnerOfAForcedElection` failed with `condition is false after 1m0s`, with three recovering candidates.
`TestFirstEntryOfAForcedLeaderIsStoredAndSentOnlyWithItsEpoch` failed with `Not equal: expected: 0x533, actual: 0x0`.
`TestModelWithACrashAfterAForcedElection` reports `the group needs an operator` for the former rule, which is its mutant `epochPrecedesItsFirstEntry`.
