# `GetCounts` returned a duplicate of the first version instead of waiting for the recount

- Found by an independent tester (a model) of the job queue, as a lead from the code. On three nodes with a duplicate written by e702103, `GetCounts` returned 22 instead of 21 beside one lock of another tenant. A loop over tenants was wrong without any lock.
- Cause: the recount needed the discovery, which any tenant's lock blocks. `GetCounts` also returned the stored counters after 5 s, and at once during the pause after another tenant's wait.
- Fix: the recount needs only its own tenant's partitions, which the counter listing or the tenant's own read also provide. `GetCounts` waits for the comparison of counters and entries until its context ends. The wait for the correcting write keeps its limits, since the answer does not depend on it, and the cluster may accept no writes.
- Cost: the first calls for 1,000 tenants took 10.4 s instead of 5.5 s, and the first call for a busy tenant 0.5 s instead of 0.1 s (one run each, on a loaded machine). A timeout shorter than the scan of the backlog now yields an error.
- Tests: `TestDuplicateIsCountedOnceWhileALockBlocksTheDiscovery`, `TestDuplicatesOfConsecutiveTenantsAreCountedOnce` and `TestCountsFailUntilTheRecountEnds` failed before the fix. The tester's program, with a duplicate added, now gets 21 beside 1, 500 and 5,000 locks.
- Still open (`TestDuplicateOfTheFirstVersionIsCountedOnceInAnOutage`): if an outage prevents a tenant's first recount, `GetCounts` returns the stored counters. Without the ready index, a counter of 2 may mean two jobs or a duplicate. Failed attempt: an error in every outage of a new `Queue` removed the wrong answer, but failed `TestCountsNeedOnlyTheShardsOfTheirCounters`, whose queue never had the first version's layout.
