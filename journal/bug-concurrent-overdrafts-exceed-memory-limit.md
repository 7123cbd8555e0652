# Concurrent prewrites of 100,000 keys took nodes above their memory limit

**Found by** a model that was fixing [another bug](bug-blocked-link-blocks-large-writes.md).

**How it showed.** 12 concurrent calls of `Prepare`, each with 100,000 values of 80 bytes on one shard, on 3 nodes of 256 MiB with 6 shards and no fault.
The highest peak of a run was 256 to 398 MiB (6 runs). The two latest changes to the report of a shortage were suspected, wrongly: 70b897a, before them, exceeded the limit in 6 of 11 runs, with up to 321 MiB.

**Cause.** The locks of such a prewrite take 28 MiB, and the budget is 16 MiB. An older transaction could take over the overdraft while the usage was below 36 MiB, whatever its own size.
So a leader granted two prewrites if the younger arrived first. All leaders granted before any follower reported a shortage, and each node held up to six, or 171 MiB.
A checkpoint writes them as one value for each shard, of which Pebble's flushes and compactions held as much again in copies.

**Fix.** A prewrite with more than 10 MiB of locks takes over the overdraft only if the usage then stays within 36 MiB. Otherwise it waits for a release, or for the
[second overdraft](bug-locks-of-a-dead-shard-block-writes.md) after 3 s, as it already did at a higher usage. The first overdraft and smaller prewrites are unchanged.
The highest peak is now 179 MiB (6 runs), and 193 MiB with 35,000 to 80,000 keys (8 runs). With 30 transactions on 9 nodes it was 225 MiB (3 runs).

**Cost.** Three of the 12 transactions are prepared at once instead of up to six; the others get `ErrOverloaded` if those stay undecided. Transactions on several shards may wait for the 3 s more often:
12 concurrent updates of 100,000 keys on two hash tags all committed, in 19 to 37 s instead of 13 to 30 s (6 runs each), on a busy machine.

**Failed attempts.**

| attempt | result |
| --- | --- |
| Check for a shortage again when a granted prewrite is about to be proposed. | 226 to 368 MiB (10 runs). A follower charges locks only when it applies them, which is too late. |
| Count the size of the prewrite for the first overdraft too. | 182 MiB, but it failed five tests of the overdraft in `lockbudget`. |
| Allow a takeover up to a usage of 46 MiB. | 192 MiB with 100,000 keys, but 256 MiB with 75,000. |

[A follower with a lower limit](bug-locks-of-many-keys-exceed-a-lower-limit.md) needed another fix.

**Tests.** `TestLargestPrewriteWaitsForTheOverdraftUntilAReleaseOrAStall` failed with `two of the largest prewrites overdraw the limit at once`. `TestConcurrentPreparesOfManyKeysStayWithinTheMemoryLimit` runs the scenario.
