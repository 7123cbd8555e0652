# Conflicts on unrelated keys starved a slow retry loop around `Begin`

**Found by** an independent tester (a model) of the core, on real processes.

**How it showed.** A slow loop on a hot key never committed while about 450 other keys of its shard conflicted per second.

**Cause.** A leader kept the [series of failures](bug-slow-begin-starves.md) of 1,024 keys, and evicted the older half of a full table. That removed the loop's series between each two of its attempts.
The table of open turns had the same eviction, so the timeout of an open turn never doubled either.

**Fix.** Both tables hold 1,536 keys. An eviction keeps the 512 latest, as before, and a weighted random sample of 512 others. An entry reaches an age with a probability proportional to its weight divided by that age.
The weight of a series is the time that it has lasted times the square of its attempt count, and that of an open turn is the cube of its timeout.

Three nodes on one machine, 75 s, two `Update` workers on the hot key, and conflicts on 1,000 new keys of its shard per second:

| attempt | delay | attempts | commits before | commits after |
| --- | --- | --- | --- | --- |
| 2.5 s | 10 ms | 29 | 0 | 3, as without the other conflicts |
| 500 ms | 2.5 s | 25 | 0 | 3 |
| 20 ms | 1.4 s | 51 | 0 | 7 |

**Rejected without an implementation.** A first failure does not show when the next is due, so eviction by that time has nothing to order by. A table per class of durations still loses
every series whose attempts are as long as the unrelated ones.

**Cost.** A leader's full tables take 350 KiB instead of 217. A failure on a new key takes 2.1 µs instead of 0.6 in a full table of series, most of it in one eviction per 512 keys.

**Limit.** A loop whose first failure looks like the unrelated ones depends on the sample. With attempts of 100 ms and delays of 5 s, beside 500 failures of 100 ms per second, one run on the table alone took 38 failures instead of 6.
That number grows with the rate and the delay, as it must in bounded memory.

**Tests.** The three cases of `TestRetryLoopCommitsBesideConflictsOnUnrelatedKeys` failed with "0 commits" in 20 or 21 attempts. `TestSeriesOutlastsFailuresOnUnrelatedKeys` and `TestEvictionKeepsTheNewestKeysWhateverTheirWeight` check the table.
