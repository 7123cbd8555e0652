# Cross-shard updates of 100,000 keys exceeded the memory limit

**Found by** a model that was fixing [their deadlock](bug-large-cross-shard-transactions-deadlock.md). Nodes of 256 MiB peaked at up to 276 MiB.

**Causes.** Heap profiles had 70 to 80 MB of locks, and these beside them:

- A checkpoint stores all prepared transactions of a shard as one value, twice. A flush or a compaction held about five copies of that value, which had 4.7 MB or more.
- The entry that commits resident locks is small, so it needed no part of the budget for large entries. Any number of stores could exceed their shares by one transaction each.
- [The wait for a collection began too late](bug-catching-up-exceeds-the-memory-limit.md).

**Fix.** From cluster version 5, a state above 64 KiB is stored in parts, each under two keys like the manifest. That also covers a state with many registered reads, whose size their budget bounds.
A commit reserves the size of its locks, as one of stored values did. The parts alone gave 213 MiB in one run, against 236 before. With all changes, the highest peak was 198 MiB in 6 runs, beside three other such tests on 4 CPUs.

**Cost.** The manifest has a format 2. A cluster at version 4 keeps the single value. A large commit can wait for the checkpoint of another shard.

**Rejected without a run.** Storing values below 256 bytes under their own keys needs no format, but a commit would read 100,000 keys on its event loop.
A packed form of the locks would save two thirds of their memory, but changes every user of the lock table.

**Tests.** `TestCrossShardUpdatesOfManyKeysStayWithinTheMemoryLimit` was an expected failure. `TestCheckpointSplitsTheLocksOfManyKeysOnlyFromVersion5` failed with `version 5 has a value of 910050 bytes`.
`TestLargeStateIsStoredInPartsThatItsSuccessorReplaces` and `TestCommitOfManySmallValuesIsMeasured` are new. `TestEntryCommitsTheValuesOfOneLargeTransaction` required that a commit of resident values reserves nothing, and now requires their size.
