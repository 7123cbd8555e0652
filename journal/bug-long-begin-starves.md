# A retry loop around `Begin` with long attempts or long delays starved

**Found by** the model that added [inferred turns](bug-slow-begin-starves.md).

**How it showed.** In the simulator, a loop with attempts of 20 s never committed in 5 minutes, nor did one with attempts of 1 s and delays of 4 s in 2 minutes.

**Cause.** An inferred turn covered a whole delay and a whole attempt, even if the loop had ended. To bound that pause, leaders ignored attempts above 10 s and delays above 2 s.

**Fix.** Both bounds are 5 minutes, and neither determines the pause any more.

- The turn of a long attempt has a lease, which the client renews while the rerun is open (`is_renewal` in `AcquireTurnRequest`). A client of an earlier version renews nothing, and still starves.
- The turn of a loop with long, equal delays starts just before its next attempt is due.

**Cost.** A loop with attempts of 30 s now stops its keys for the one attempt in 7 that commits, as `Update` does. For 20 minutes after the conflict of an attempt above 7.5 s, its client sends each of those
shards a message per 500 ms and open transaction from `Begin`, for at most 16 transactions per worker.

**Failed attempt.** With a history of 10 minutes, repeated thinning of the timestamp samples exceeded the error of 1/64 that `TestTimestampHistoryEstimatesAgesWithinItsMemory` allows. A merge now checks the resulting interval.

**Open.** A loop still starves if its delays are irregular and above 2 s, or above 250 ms with attempts above 1.5 s (`TestSlowRetryLoopWithIrregularDelaysCommits`). Its requests are those of unrelated workers of one
client that each stall once, which `TestStalledAttemptsStopNobody` forbids to stop a key. Delays also seem irregular if the loop reads nothing on a shard that sees only a few timestamps per second.
A loop that scans from another start key each time forms no series.

**Tests.** `TestRetryLoopOutsideTheInferredBoundsCommits`, `TestTurnOfALongAttemptEndsWithItsLease`, `TestTurnOfAPeriodicLoopDoesNotCoverItsDelay`, and three cases of `TestSlowCallersAndTheirContendersKeepCommitting`.
