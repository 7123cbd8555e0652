# Checkpoints used up the reserve, and the log was never released

**Found by** an independent tester (a model) of storage.

**How it showed.** Nodes had 250 MiB only in their logs when another program left them 10 MiB above their reserve. They fell to 3 MiB, and deletions stopped.

**Cause.** Less free space lowers the log retention, so all replicas take a checkpoint. The shared log is released only after the last one. Those checkpoints need the size of the log again, and the reserve had a quarter of it.

**Fix.** The reserve and the ballast include the retained log, up to the largest retention of 1 GiB. See [the decision](log-in-the-reserve.md).

**Test.** `TestLogIsCheckpointedAfterAnotherProgramFillsTheDisk`. Before the fix it failed at its wait for the ballast.

**Cost.** A node is `low disk` and `full disk` earlier, and its ballast is up to 1 GiB larger. On tmpfs that is memory.
