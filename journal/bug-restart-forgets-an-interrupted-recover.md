# An interrupted `recover` stayed unfinished if the survivors restarted, or if its takeover failed

**Found by** the author (a model) of [the takeover](recover-takeover.md), as its limits. A test with random partitions and restarts left 21 of 300 seeds frozen or closed.

**Cause.** A node kept the runs that it watches in memory, but their promises on disk. Nobody watched a takeover, and one whose plan became void was not repeated.

**Fix.** The identity stores each watched run together with its promise. A takeover is watched like a command, with twice the timeout of the run before it, so a persistent failure starts
generations ever more rarely. Every failed attempt is repeated, except the refusal of a possible loss. A retired directory takes over nothing.

**Safety.** The rules for a withdrawal are unchanged. An old copy from during the freeze can withdraw a finished run only if every survivor is such a copy, which equals copies from before the freeze.

**Cost.** Stored fields of cluster version 5.

**What remains.** 6 of 150 seeds stay unfinished. In each, a survivor has restarted while a generation was half started, so only the operator can confirm its disk.

**Tests.** `TestClusterResumesAfterAnInterruptedRecoverAndARestartOfAllSurvivors`, `TestClusterResumesAfterAnInterruptedTakeover` and `TestTakeoversThatAlwaysFailBecomeRare` failed before.
