# `recover` demanded `--accept-data-loss` although nothing was lost

**Found by** the model that made the [last check of the previous release](check-after-the-last-fixes.md).

**How it showed.** On directories of format 3 after a forced election, and in 3 of 2,500 simulator seeds, for which a second inspection was added that could fail in the same way.

**Cause.** Both compare a log with a position that every member is thought to have reached. A forced election stored the start of its term as such a position, without any acknowledgement.
And the groups run during an inspection, so a slow node describes a later position than a fast node's log.

**Fix.** The start of a term of a later generation proves nothing against a log. The second plan compares the new logs with the positions of the first inspection, which had ended
before any of them was described. A current log cannot be behind those, whatever the delays. The plan after the freeze uses the latest positions, and is exact too.

**Tests.** `TestReplicaThatMissedAForcedElectionIsNotStale` and `TestSecondInspectionComparesLogsWithEarlierPositions`. The released binary of format 3 was not run again.

**Cost.** Evidence that arises between the two inspections is seen only after the freeze, so `--dry-run` misses it.
