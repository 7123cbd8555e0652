# An `Update` of several contended keys starved

**Found by** an independent tester (a model) of scale.

**How it showed.** An `Update` of 8 keys, each with 2 other writers, failed over 1,000 attempts in 10 s.

**Cause.** An attempt held the turn of one key, and gave it up for that of the next conflict. Any turn also let a prewrite pass every other key's queue.

**Fix.** After a failure despite a turn, the next attempt takes the turns of all its contended keys, in key order. From the fourth attempt, its queues refuse younger holders of other turns. The retry token has one segment per queue, and a token with one is unchanged. The same call now takes 3 attempts.

**Cost.** Such an attempt stops its keys while it waits for the later ones.

**Failed attempt.** At first every holder excluded younger ones. Each excluded transaction then excluded the next: `bench claim --tenants 1` needed 2.33 attempts instead of 2.00, and lost 11% of its throughput. It is now equal (86 and 85 a second, side by side on a busy machine).

A scan beside inserts [needed a turn on its range](bug-scan-beside-inserts-starves.md).

**Tests.** `TestNoContenderStarves`, `TestRetryAfterAFailedTurnAcquiresAllContendedKeysInOrder`, `TestRetryTokenGivesTheTurnsOfSeveralKeys`.
