# Checkpoints used up the reserve, and the log was never released

**Found by** an independent tester (a model) of storage.

**How it showed.** Nodes had 250 MiB only in their logs when another program left them 10 MiB above their reserve. They fell to 3 MiB, and deletions stopped.

**Cause.** Less free space lowers the log retention, so all replicas take a checkpoint. The shared log is released only after the last one. Those checkpoints need the size of the log again, and the reserve had a quarter of it.

**Fix.** The reserve and the ballast include the retained log, up to the largest retention of 1 GiB. See [the decision](log-in-the-reserve.md).

**Test.** `TestLogIsCheckpointedAfterAnotherProgramFillsTheDisk`. Before the fix it failed at its wait for the ballast.

**Cost.** A node is `low disk` and `full disk` earlier, and its ballast is up to 1 GiB larger. On tmpfs that is memory.

**Still open.** The tester's script had passed in single runs, but failed 3 of 4 later ones at bdb3b817, and 2 of 3 at e734bdac, on a busy machine. It leaves a node only its ballast of 292 MiB.
A node that failed had written 285 MiB of tables, and one that succeeded about 250. The cause of the difference is not established. Refusing all compactions, as an experiment, failed in 6 of 6 runs.
A larger ballast was not tried, because no margin can be justified without that cause. `TestLargeLogIsCheckpointedAfterAnotherProgramFillsTheDisk` is an expected failure, and showed the bug in 5 of 6 runs.
