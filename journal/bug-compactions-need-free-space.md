# A disk can be too full to free its own space (partly open)

**Found by** the developers, in [measurements of full disks](full-disk.md). Each case needs another program, or an earlier release, to have taken the reserve. More disk space ends each.

| case | how it showed | test |
| --- | --- | --- |
| The disk fills after the node's start. | With 28 MiB free, deleting every second key of an 80 MiB replica freed nothing. | `TestReclaimFitsTheBallastOfADiskThatFillsAfterTheStart` |
| A compaction of level 0 does not fit. | Another replica's deletions, whose compaction fits, freed nothing. | `TestReclaimRunsBesideALevel0CompactionThatDoesNotFit` |
| Open: the deletions were flushed before the disk filled. | As in the first case. | `TestReclaimFitsTheBallastForDeletionsFromBeforeTheDiskFilled`, an expected failure |
| Open: the disk holds a log and has no reserve. | With 5 MiB free, a deletion is still refused after 30 s. | `TestDiskThatHoldsOnlyALogAdmitsADeletion`, an expected failure |

## One table of deletions rewrote a whole replica

**Cause.** The size of the base level bounds a compaction, and Pebble takes it only at opening, when the disk was still large.

**Fix.** Pebble asks `SpanPolicyFunc` for the end of each new table. Below 2/3 of the reserve, a table now ends where it would overlap more than a quarter of the free space in any level, or at least one table.

**Cost.** On such a disk, a flush can write up to about 64 more tables. To keep that bound, a part has at least 1/32 of the store, which may not fit if one replica holds most of a very large store.

**Open.** A table that is already wide stays so, because Pebble cannot compact a part of one. `IngestAndExcise` could rewrite one range at a time. That was not attempted: it must exclude the range's writes and open views, and a mistake loses data.

**Failed attempt.** `Excise` of a range that can hold no key splits a wide table into virtual ones without a rewrite. With one split after each table of the last level, the scenario of the open test freed its space.
But Pebble v2.1.7 takes a failed seek in `determineLeftTableBounds` for an empty half. With one flipped bit in the block at the split, `Excise` returned no error and dropped the table:
0 of 1,000 keys remained, and the reopened engine reported no damage. Verifying the table first cannot exclude a transient read error. The engine's own excisions cover whole tables, and so read none.

## A compaction that did not fit starved the others

**Cause.** Pebble v2.1.7 prefers any compaction by score to a manual one (`pickAnyCompaction`), and avoids the inputs of a failed one only below level 0 (`RecordError`).

**Fix.** The retry releases its slot before its first output, so that Pebble picks others. It continues once the free space has grown by a quarter, or after 10 s. It cannot wait for longer:
a compaction references the version at its start (`c.version.Ref`), so the space that the others free appears only when it ends.

**Failed attempt.** A wait of 1 s freed 3 of the 10 MiB that the test expects. Six compactions of one replica failed in turn, and the reclaim paused for twice the time that it had waited behind them. It no longer pauses on a full disk.

**Cost.** Obsolete tables stay for up to 10 s longer while a retry waits.

## More compactions that do not fit than may wait (narrowed)

**Symptom.** At most eight retries waited. Beside 12 that did not fit, the ninth was picked again and again, and deletions freed nothing.

**Fix.** A waiting retry holds one block of each sublevel, so the limit now follows the engine's memory: one for each 8 MiB, and at least eight. That is 32 at `--memory-limit 1GiB`, and 80 at the default.
`TestReclaimRunsBesideTwelveCompactionsThatDoNotFit` failed with the old limit.

**Open.** Any design that parks a compaction needs a limit. By the code, the others also starve if the failures of one round take longer than the 10 s of a wait, as about 40 of them do.
`TestReclaimRunsBesideMoreFailingCompactionsThanMayWait` is the expected failure. Without a limit, 50 passed once, but values of 1 MiB could then exceed the memory of a small node, so that was not kept.

**Wrong guesses.** Three versions of the test passed without a fix. If the base level is empty, Pebble extends a compaction over its running neighbour, and then picks none in level 0.
If the base level supplies an input, Pebble avoids that for 30 s. So the compactions must be separated by tables of the base level, and overlap none.

## A directory that holds only a log (open)

A log is released only after checkpoints that store its content again, and a segment holds the entries of all replicas. No change was attempted, since each of these designs fails on paper.

| design | objection |
| --- | --- |
| Checkpoint in parts, and release each segment after its part. | Live values take as much space in tables as in the log, so 5 MiB stay 5 MiB, below the 16 MiB that admit a write. It also needs another format of checkpoints. |
| Admit deletions below 16 MiB. | The test would pass, but nothing is freed until the remaining data of every replica fits a checkpoint. A queue cannot get there, because a claim writes the payload again. The deletions would take the space with which the node still decides transactions and serves reads. |

Both together might drain such a directory, so this is no proof that it cannot be done.

## After the merge with smaller tables

[Smaller tables and a smaller base level](compaction-cost.md) changed the results of two tests. They narrowed one bug, and widened another, which is now fixed.

| test | what changed | now |
| --- | --- | --- |
| Deletions from before the disk filled: the bug no longer showed. | A flushed table overlaps about ten tables of level 0's target size, which now follows the memory limit. At the test's 16 MiB of engine memory, each compaction read at most 16 MiB. | At 1,280 MiB, one reads 40 MiB and does not fit. That is the expected failure, and the small case is a plain test. |
| Twelve compactions: 135 MB remained, with a limit of 124. | The 80 MiB store now exceeds the base level, so the deletions overlap no table there. Pebble extends a compaction of level 0 up to the next such table, and so joined the deletions to a neighbour that did not fit. | Fixed, as below. |

The previous release has the second bug too, for any store above its base level: with a base level of 64 MiB it failed in the same way. That level had up to 512 MiB, so the stores in between had regressed.

| option | decision |
| --- | --- |
| Separate the compactions in the test, and record a known issue. | Tried first, and rejected in a review: it changed the test's workload. |
| Return to the former base level. | Not built. It writes 3.6 times the table bytes under the main job, and leaves the bug for larger stores. |
| Report no available space to Pebble on a full disk. | Chosen. Pebble limits the extension to half of that space, which the 4 MiB of the neighbour just fitted, although a compaction may not use all of it. The test passes unchanged, and other disks are unaffected. |

**Wrong guesses.** Pebble was thought to have no means against the extension. The empty base level was thought to divide the table of deletions. It does, but a store of 58 MiB without that level was reclaimed too.
