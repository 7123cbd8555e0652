# Retry loops without `WithRetryOf` or a retry token starved again

**Found by** a model that reviewed the [replaced tests](review-of-replaced-tests.md).

**How it showed.** An attempt above 100 ms never committed on a contended key, where attempts of 30 s had at 4a1791b. Short ones committed by chance, so `bare_loops` failed on some schedules
despite limits that had been raised to 1 and 2 minutes. Before the fix, all 12 cases of `bare_slow_loops` failed, such as with "0 commits in 63 attempts".

**Cause.** The [wait queue](wait-queue.md) replaced the inferred turns with random pauses of 100 ms.

**Fix.** A leader infers the loop, which then gets [an ordinary entry](inferred-retry-loops.md). That page has the cost and the failed attempts.

**Open.** A slow loop with irregular delays still starves, as it always has: `TestSlowLoopWithoutAPriorityAndWithIrregularDelaysCommits`.

**Tests.** `bare_loops` has its limits of 20 s and 28.4 s again. `bare_slow_loops`, `bare_long_loops` and `bare_entries` in `test/sim/testdata/contention` restore the scenarios of
`starvation_test.go` with their limits, and `TestScanWithoutRetryTokenCommitsBesideInserts` is back. `TestSlowLoopWithoutRetryOfCommitsBesideUpdates` uses the Go client. Not restored are the lower bounds on the pauses of an unused turn, and
`TestTransactionOnAnotherKeyDoesNotRenewATurn`, which contradicts the case of an attempt that uses its key late.
