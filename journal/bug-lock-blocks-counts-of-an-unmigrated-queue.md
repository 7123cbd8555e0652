# One lock blocks GetCounts of an unmigrated queue (open)

**Found by** [a review (by a model) of replaced tests](review-of-replaced-tests.md).

**How it shows.** Beside a prepared transaction that writes another tenant's first-version counter, `GetCounts` waited until its deadline, also one of 20 s.

**Cause.** Until the migration has ended, `GetCounts` scans the first-version counters of all tenants. The same lock blocks the migration.

**Test.** `TestUnmigratedQueueIsCountedBesideALockedCounterOfAnotherTenant` is an expected failure.
