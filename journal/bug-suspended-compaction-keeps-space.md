# A suspended compaction kept the space of a full disk

**Found by** the developers, as a cost of [the suspension](bug-damaged-table-stops-compactions.md), and reproduced in a test of the engine.

**Symptom.** While a damaged table stayed in level 0, a node below its reserve gained nothing from dropping another replica of 80 MiB. Deletions and overwrites of older data freed nothing either.

**Cause.** A compaction references the version at its start, so Pebble deleted no table of that time until the damage ended.

**Fix.** The suspension ends if the disk is below its reserve and the obsolete tables that it retains exceed a quarter of the reserve. The compaction fails, Pebble deletes them, and the retry is suspended again.

**Cost and limits.** The retry can take the tables that were merged above the old inputs, which then stay until the damage ends. So the suspension ends only if it frees more than all of level 0,
and only at 20 sublevels or fewer, above which commits are delayed. A long series of releases under load can reach either bound, and the tables are then retained as before. That was not measured.

**Test.** `TestSuspendedCompactionReleasesTheObsoleteTablesOfAFullDisk` failed without the fix, and also checks that later tables are still merged.
