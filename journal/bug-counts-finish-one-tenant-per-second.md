# Beside many locks, `GetCounts` finished one tenant per second

- Found by an independent tester (a model) of the job queue, as a limit of [the previous fix](bug-counts-wait-for-many-locked-counters.md). On three nodes with 5,000 locks, 10 of 20 tenants reached a timeout of 10 s.
- Cause: the counter listing needs two scans per lock, and the alternative of 40,000 point reads is limited to one tenant per second.
- Fix: the listing skips a partition at its eighth lock. Each tenant reads its own four counters in the skipped partitions, without a rate limit. The same 20 calls took 0.1 s each.
- Remaining cost: thousands of locks in thousands of different partitions still make the listing slow, and calls finish at one tenant per second until it ends. Rejected: skipping a partition at its first lock, with which such locks would cost every tenant thousands of reads.
- The same tester noticed that a failed listing returned `ErrUnavailable` even after the tenant's own read had succeeded. `View` and `Update` retried it. Both places now use `isTenantDiscovered`.
- Tests: `TestCountsOfManyTenantsDoNotWaitForManyLockedCounters` and `TestCountsIgnoreAFailedListingAfterTheReadOfTheirTenant` failed before the fix. `TestCountsDoNotWaitForTheListingOfManyLockedCounters` has a second case with 5,000 partitions, which still needs the point reads.
