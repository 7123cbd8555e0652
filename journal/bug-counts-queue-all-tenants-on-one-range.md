# `GetCounts` in an `Update` made the reruns of all tenants wait for one range

**Found by** an independent tester (a model) of [the search for first-version counters](bug-counts-omit-a-first-version-partition.md), which had caused it. No release had it.

**How it showed.** 192 producers of 64 tenants checked a quota before each enqueue, at a round trip of 20 ms. About 3% of the calls failed with `ErrOverloaded`.

**Cause.** A rerun that conflicts on a key that it holds queues for all its scanned ranges, because one of its scans may have waited for a writer. `GetCounts` scans the same range for all tenants.

**Fix.** That scan reports locks instead of waiting for them, so its range is queued only after a conflict in it. The same holds for loops without `WithRetryOf`.

**Test.** `TestScanThatReportsLocksGetsARangeOnlyAfterAConflictInIt` failed before.
The tester's script then had no failed call in four runs. In a fifth, whose 3 CPUs also ran tests and the full CI, 31 of 3,655 calls were refused, after at most 2.6 s instead of 9.8 s. Overloaded CPUs are the likely cause, but no control ran beside it.

**What remains,** found by another independent tester (a model). While a first-version producer writes, its counters are in the range that the commit of every tenant's `GetCounts` validates. Those transactions conflict and queue for the range,
and took up to 19 s instead of 1. No fix was tried. The keys begin with the partition, so no range holds only one tenant's, and dropping the validation would let a quota check miss a new partition.
`TestCountsConflictWithNoLegacyCounterOfAnotherTenant` is an expected failure. A `View` is unaffected.
