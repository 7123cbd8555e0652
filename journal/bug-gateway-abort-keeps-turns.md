# A gateway transaction kept its turns after `Abort`

**Found by** an independent tester (a model) of the fixes to contention and the gateway. It was a regression of [the doubling turn timeout](bug-slow-update-starves.md).

**How it showed.** A worker lost 8 conflicts and aborted its next attempt. The next write of the key took 10 s, instead of 0.1 s in the release.

**Cause.** `Abort` released no turn, and an attempt that only reads sends nothing. The gateway also assumed that each turn had lasted 5 s, so the timeout doubled up to 10 s for a fast caller too.

**Fix.** `Abort` releases the turns, and the write takes 0.01 s. The `txn` holds the time of the first turn, and the retry token the measured duration. The timeout doubles only up to twice that duration, or up to 100 ms plus 100 ms per 4 reruns. The second bound lets a slow caller finish even if the clocks of two gateways hide its duration.

**Cost.** A read-only attempt without `Abort` still holds its turns for that timeout. An offset between the gateways' clocks lengthens it, up to 10 s. The token has one more segment.

**Tests.** `TestSlowCallerKeepsItsTurnUntilAbort`, `TestTurnOfAReadOnlyAttemptFollowsThePreviousDuration`.
