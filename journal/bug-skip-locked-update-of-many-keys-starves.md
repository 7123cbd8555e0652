# An `Update` with a `SkipLocked` scan and over 48 contended keys never committed

**Found by** an independent tester (a model) of the wait queue's fixes, before their release.

**How it showed.** An `Update` took one queue entry and rewrote 64 counters that others added to. It failed 109 times in 40 s.

**Cause.** After [this fix](bug-rerun-stops-skip-locked-workers.md), such a rerun acquired only the keys of its conflicts and of its previous spans. Those are cut to 48, so the range for further keys covered one key.

**Fix.** From the attempt that gets that range, the scan makes no difference, except that its entries are omitted. The same call commits in its tenth attempt.

**Cost.** From then on, workers that take the previous attempt's entry may wait for its other keys.

**Test.** `TestLateRerunOfASkipLockedScanCoversAllKeysExceptItsEntries`.
