# The test of a repair from a removed replica raced with a checkpoint

**Found by** a full CI run on an overloaded machine.

**Symptom.** `TestShardIsRepairedFromARemovedReplica` timed out, and the leader logged `a key range has no readable copy that is current and reachable`.
On 2 CPUs it failed in 3 of 5 runs.

**Cause.** A checkpoint records its own index for each change since the previous one. Sometimes a member took a checkpoint after node 3 had stopped, which
included the end of the load. Those keys then counted as changed at an index that node 3 lacks, so the assembly refused its copies. That is the second open case of
[bug-damage-beside-lost-disk.md](bug-damage-beside-lost-disk.md): the shard stays stopped, and serves nothing wrong. It remains open.

**Fix.** Before node 3 stops, the test forces a checkpoint on every replica with aborted transactions, and waits for equal applied indexes. Its checks are unchanged.
With a further checkpoint forced after the drain, the old setup failed its only run, and the new one passed 3 of 3.

**Wrong guesses.**

- The status also said `no leader; nodes [1 2] have not granted their vote`, which suggested a stuck election. The logs show an elected leader, whose assembly had failed.
- `TestCountsNeedOnlyTheShardsOfTheirCounters` failed in the same run, and the new scans in `hasEntryWithUnavailableCounter` were suspected. With the test and its 5 nodes on one CPU,
  the commit before them was slower, and concurrent scans gained little, so they were dropped:

| version | 38 tenants beside 8 busy loops | tenants counted in the test's 8 s beside 30 busy loops |
| --- | --- | --- |
| 70b897a | 5.8 to 6.5 s | 12 to 16 |
| sequential scans (kept) | 2.4 to 3.8 s | 16 to 34 |
| concurrent scans | 2.4 to 3.2 s | 18 to 25 |
