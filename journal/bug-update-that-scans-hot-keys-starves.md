# An `Update` that scanned several hot keys starved

**Found by** an independent tester (a model) of the fixes to contention and the gateway.

**How it showed.** An `Update` scanned 4 counters, each with one writer, and failed about 280 attempts in 20 s.

**Cause.** A retry kept a previous queue only for a key that it had read or written by name. Each conflict in the scanned range therefore dropped the turn of the previous one.

**Fix.** It also keeps the queues of the keys in its scanned ranges. The call commits at its fifth attempt.

**Cost.** It needed one attempt per hot key. [A turn on the whole range](bug-scan-beside-inserts-starves.md) has since replaced this fix.

**Test.** `TestUpdateThatScansHotKeysCommits`.
