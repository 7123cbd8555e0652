# A damaged table in level 0 stopped the compactions of a whole node

**Found by** the author of `table-damage.md`, as a suspicion. With one flipped bit in a new table of a replica that nothing repairs, 99 flushes left 99 sublevels in every space, the intact ones included.

**Cause.** Pebble avoids the inputs of a failed compaction, except in level 0. It picked the same compaction again, before any other.

**Fix.** The engine suspends that compaction at the failed read, outside the concurrency limit, until the damage ends or the engine closes. Pebble picks no input of a running compaction,
so it compacts the other ranges, and merges the tables above the held ones within level 0. To Pebble this is a slow compaction, so a crash leaves only unreferenced outputs.

**An incomplete first version.** Within level 0, Pebble merges only four or more tables that share a key. Each table of deferred blocks overlaps only its neighbours, so 99 checkpoints still left 99 of them.
While a compaction is suspended, each batch therefore also deletes an absent key at the start of each prefix that it writes, which widens their tables and changes no entry.
The second version deleted range keys instead, with which the same load left 3 to 5 tables per prefix, but which [lost commits](bug-read-errors-lose-commits.md).
A busy node also needs [a write stall](bug-damaged-table-starves-level-zero.md) before Pebble merges them.

**Rejected.**

- Manual compactions around the damage: Pebble picks the failing automatic one first, and tables would still accumulate in the damaged range.
- Excising the damaged range: it would make a transient I/O error a permanent loss.
- A periodic retry: each would take the tables merged so far as inputs, so their number would still grow.

**Cost.** The suspended compaction retains the tables of the time at which it began, which can double the usage of [a disk above its reserve](bug-suspended-compaction-keeps-space.md). Pebble extends a compaction over the neighbouring tables that overlap nothing in the base level.
Those ranges, which in a new store include other replicas, are then merged only within level 0, which drops overwritten values but keeps deletions.
Widened tables make compactions rewrite more meanwhile. If one is damaged too, an export can stop earlier than at its first key.
Pebble's event does not name the reader, so the engine recognizes a compaction by a function on the stack. The tests fail if Pebble renames it.

**Tests.** `TestTablesDoNotAccumulateAboveDamagedTable`. Before the fix: `level 0 has more than 12 sublevels in round 11`.
`TestTablesOfAscendingKeysDoNotAccumulateBesideDamagedTable` failed on the first version with `level 0 has more than 12 tables of the blocks`.
`TestSuspendedCompactionEndsWhenItsSpaceIsDropped` and `TestSuspendedCompactionEndsWhenFailedReadSucceeds` cover the ends of a suspension.
