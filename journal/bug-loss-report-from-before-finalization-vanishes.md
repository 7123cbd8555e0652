# A loss report from before `upgrade finalize` could still vanish

**Found by** an independent tester (a model) of the fixes to `recover`.

**Cause.** At cluster version 5, the map has a copy of each report, which outlasts the metadata group. Only a new leader copied the earlier ones.

**Fix.** The leader also copies them when it raises the version.

**Test.** `TestFinalizationCopiesTheLossReportsIntoTheMap`.
