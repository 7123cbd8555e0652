# One lock blocks GetCounts of an unmigrated queue (open)

**Found by** [a review (by a model) of replaced tests](review-of-replaced-tests.md).

**How it shows.** Beside a prepared transaction that writes another tenant's first-version counter, `GetCounts` waited until its deadline, also one of 20 s.

**Cause.** Until the migration has ended, `GetCounts` scans the first-version counters of all tenants. The same lock blocks the migration.

**Why a count without the migration does not help** (reasoned). The first version's counters can include duplicates, so it would have to count the records or the index entries. A real transaction that locks a counter also locks a
job record and an entry, and the keys of records and of the shared indexes name no tenant. A count that skipped those locks could be wrong, and one that skipped only the counter's would pass just this test.

**Test.** `TestUnmigratedQueueIsCountedBesideALockedCounterOfAnotherTenant` is an expected failure.
