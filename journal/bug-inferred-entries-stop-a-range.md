# Inferred entries stopped the writers of a range for most of the time

**Found by** an independent tester (a model) of the wait queue's fixes, before their release.

**How it showed.** 24 loops without a priority each conflicted on its own counter, and scanned one prefix. Its writers were blocked for 74% of the time. Loops that scanned 17 other prefixes had the same effect.

**Cause.** An [inferred entry](inferred-retry-loops.md) holds all scanned ranges, or one that covers them if there are over 16. Only the keys of the conflicts bounded the rate of such entries.

**Fix.** A leader gives each range of an inferred entry a cooldown, which ends after 6 times the entry's duration. Until then, the entries of other loops lose that range and keep their keys. A range that covers others needs a conflict in one of them. The writers are now blocked for 12% of the time, and not at all with the 17 other prefixes.

**What failed.** Omitting only the range left the writers blocked for 41% of the time. The entries still held the key in it on which they had conflicted.

**Rejected** without a measurement. Holding only ranges with a conflict starves a loop whose first conflict is always on another key. A permit adds a round trip before an entry that is due at once.

**Cost.** Loops that need one range share its entries by chance, not by age. A loop without a delay that scans over 16 ranges, and conflicts both there and on a key, may get no entry that covers both.

**Tests.** `TestInferredEntriesShareTheCooldownOfARange`, `TestInferredEntryCoversManyRangesOnlyAfterAConflictInOne`, and `bare_shared_range` of `TestContentionScripts`.
