# Many locked counters made `GetCounts` of another tenant time out

- Found by an independent tester (a model) of the job queue, as a regression of [the shared scan](bug-counts-read-all-partitions-beside-a-lock.md). The first `GetCounts` of a new `Queue` took 8 s beside 500 locked counters, and failed beside 5,000. Beside one prepared transaction and many enqueues, it took 12 s.
- Cause: the counter listing needs two sequential scans per lock, and `GetCounts` waited for all of them. After one minute, the listing failed and lost its progress.
- Fix: the timeout applies to each scan. Once the listing has run for 1 s, a waiting call also reads its own tenant's counters, whose cost is independent of other tenants' locks. One such read starts per second, since unlimited ones were the earlier bug. The limit is a rate rather than a semaphore, so that a tenant whose own counter is locked delays no other.
- Cost: 40,000 point reads per second while a listing is overdue and calls wait. Calls for many tenants beside thousands of locks still finish at only one tenant per second until the listing ends.
- Wrong guess: 9,000 locks did not make the test fail on an in-process cluster, where it took 17 s.
- Test: `TestCountsDoNotWaitForTheListingOfManyLockedCounters`, with 50,000 locks, failed before the fix. The tester's script was lost before it could be rerun.
