# Range turns refused plain inserts

**Found by** an independent tester (a model) of the fixes to transactions. It was a regression of [range turns](bug-scan-beside-inserts-starves.md).

**How it showed.** Beside 8 `Update` workers that scanned a range and inserted there, 90 to 99% of the blind inserts of unique keys got `ErrConflict`. The test failed with
`"940" is not less than or equal to "135"` (attempts and commits), at 2 of 45 inserts a second.

**Cause.** A range turn refused younger writers, and the scanners' turns followed each other without a pause.

**Fix.** A prewrite now waits at the leader for the end of the turn, also of an inferred one. If its transaction has a lock in the range on another shard, the scanner waits for it, so that shard's leader
has it admitted. The lowest shard of the range grants turns for at most an eighth of the time, and keeps the next one for the oldest ticket that it has refused. The other shards follow it.
On a real cluster, all inserts of the tester's load commit at the first attempt: the slowest in 157 ms on a very busy machine, and in 973 ms beside scanners of 1 s.

**Cost.** An insert can wait for one attempt of a scanner, or for the turn's timeout. Scanners beside constant inserts commit less often: in the simulator, 71 instead of 627 times in 20 s.
A range on several shards takes one more round trip. The wait also caused a [deadlock with the holder](bug-range-turn-deadlock.md).

**Rejected.** Ordering the insert after the scanner without a wait. A read after the acknowledged insert would miss the scanner's earlier write.

**Tests.** `TestRangeTurnsRefuseNoInsertAndDelayFew`. `TestRangeTurnAdmitsAWriterThatHoldsALockInTheRange` fails without the admission (`"170ms" is not less than "100ms"`), and
`TestSlowScannerGetsARangeTurnBesideFastOnes` without the order of tickets ("1 commits in 55 attempts").
