# GetCounts omits a new partition of a first-version producer (open)

**Found by** the developers, as [a limit of a fix](bug-first-version-producer-after-migration.md).

**How it shows.** After the migration, such a producer enqueues into a partition above the stored count. `GetCounts` gives 2 of 3 until the maintenance finds it.

**Cause.** The producer stores no count, and a search in `GetCounts` would make every count depend on all shards.

**Test.** `TestCountsIncludeANewPartitionOfTheFirstVersion` is an expected failure.
