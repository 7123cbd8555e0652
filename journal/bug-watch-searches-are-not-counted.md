# The searches of watches were outside the budget for watches

**Found** in a heap profile of `TestMixedLoadsStayWithinTheMemoryLimit`: watches and their searches held 160 MiB against a budget of 32.

**Cause.** A new watch searches its range, and that search may wait for a read of the disk. It retained the range and copies of its bounds after the watch had ended, and nothing bounded the waiting searches.

**Fix.** A paused search is charged to the budget for watches until it continues.

**Cost.** While reads of the disk are behind, a node refuses watches earlier.

**Test.** `TestSearchesOfRemovedWatchesCountUntilTheyEnd` failed with `"3998000" is not less than or equal to "524288"`.
