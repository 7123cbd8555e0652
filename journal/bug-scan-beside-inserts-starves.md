# A transaction that scanned a range starved beside inserts

**Found by** the model that fixed starvation on several keys.

**How it showed.** In the simulator: "no commit in 76 attempts, beside 818 commits of the workers". A gateway caller failed 100 attempts, with or without the retry token.

**Cause.** Each conflict was on a new key, and turns covered only keys.

**Fix.** An attempt that fails in a scanned range despite a turn is followed by one with a turn on that range, which refuses younger writers. Its grant waits for the locks and proposals in the range,
which could otherwise commit above the snapshot. It is taken last and waits for no other turn, so waits form no cycle. The `Update` now commits at its third attempt, and the gateway caller at its sixth.
A caller without a ticket gets an [inferred turn](bug-slow-begin-starves.md).

**Cost.** Writers of the range pause for the scanner's attempt, or for the turn's timeout if it stalls (200 ms at first). A blind insert through `Begin` or the gateway could get a conflict, until [a later fix](bug-range-turns-refuse-inserts.md).

**Failed attempt.** At first 16 workers that each scanned a range and wrote in it all held turns at once, and needed 11.9 attempts per commit (77 commits a second, against 101 before the fix).
They now also queue at the start of the range: 3.0 attempts and 100 commits a second.

**Rejected.** Making the writers' prewrites wait. They hold locks on other shards, for which the scanner's reads would wait. The later fix does so after all.

**Tests.** `TestUpdateThatScansARangeCommitsBesideInserts`, `TestSlowCallersAndTheirContendersKeepCommitting`, `TestRangeTurnOfAStalledUpdateExpires`, `TestScanWithRetryTokenCommitsBesideInserts`.
