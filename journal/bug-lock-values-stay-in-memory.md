# The values of locks took a follower or a restarted node above its limit

**Found by** an independent tester (a model) of the versioned store.

**How it showed.** A follower of 256 MiB beside leaders of 2 GiB peaked at 352 and 563 MiB, and a restart at 256 MiB after a crash at 2 GiB at 344 to 402 MiB.
On a very busy machine that restart once took over 90 s. Its logs show replicas that waited up to 17 s for a checkpoint, behind Pebble's write stalls.
Unresolvable locks also [blocked large transactions of other shards](bug-locks-of-a-dead-shard-block-writes.md).

**Cause.** A replica cannot refuse an entry, and kept all locks in memory. Each checkpoint copied all of them into one value: a profile had 115 MiB of locks and 106 MiB of batch.

**Fix.** A checkpoint writes each value of 256 bytes or more of a large transaction once, under its own key, and drops it from memory. Too many such values stop the application of entries
until then. A prewrite that waits for memory causes a checkpoint of the locks that are 1 s old. The follower now peaks at 141 to 149 MiB.

**Cost.** The commit of a stored transaction reads its values on the event loop, and a damaged table there needs a repair of the replica. A checkpoint has a new key prefix and field.

**Still open.** With the [smaller caches](bug-budgets-exceed-memory-limit.md), the restart peaks at 218 to 278 MiB: all 16 replicas replay at once, and each may exceed its shares by an entry.
It is no faster than before (the test took 45 s against 42 s, side by side), since a small memtable bounds the rate. `TestRestartWithALowerLimitStaysNearIt` requires 5/4 of the limit, and marks the limit itself as an expected failure.
By reading, one entry that commits many stored transactions also loads all of their values.

**Failed attempts.** A wait of up to 500 ms for the heap to shrink, before each large entry, gave 225 to 262 MiB. That wait also delays the end of the replica's own checkpoint.
One collection before each large entry, with two compactions instead of four, gave 236 to 261 MiB.

**Tests.** `TestFollowerWithALowerLimitStaysNearIt` failed with `the process has used 352 MiB, expected at most 256 MiB`, and `TestPrewriteAboveItsShareIsNotBlockedByTheLocksOfAnotherPrimaryShard`
with `should not contain "20: error OVERLOADED"`. `internal/shard/lock_values_test.go` decides a transaction at each stage of a checkpoint.
