# The values of locks took a follower or a restarted node above its limit

**Found by** an independent tester (a model) of the versioned store.

**How it showed.** A follower of 256 MiB beside leaders of 2 GiB peaked at 352 and 563 MiB, and a restart at 256 MiB after a crash at 2 GiB at 344 to 402 MiB.
On a very busy machine that restart once took over 90 s. Its logs show replicas that waited up to 17 s for a checkpoint, behind Pebble's write stalls.
Unresolvable locks also [blocked large transactions of other shards](bug-locks-of-a-dead-shard-block-writes.md).

**Cause.** A replica cannot refuse an entry, and kept all locks in memory. Each checkpoint copied all of them into one value: a profile had 115 MiB of locks and 106 MiB of batch.

**Fix.** A checkpoint writes each value of 256 bytes or more of a large transaction once, under its own key, and drops it from memory. Too many such values stop the application of entries
until then. A prewrite that waits for memory causes a checkpoint of the locks that are 1 s old. The follower now peaks at 141 to 149 MiB.

**Cost.** The commit of a stored transaction reads its values on the event loop, and a damaged table there needs a repair of the replica. A checkpoint has a new key prefix and field.

**The restart.** With the [smaller caches](bug-budgets-exceed-memory-limit.md) it still peaked at 218 to 278 MiB, because all 16 replicas exceeded their shares by an entry.
With the [budget for large entries](bug-large-entries-exceed-memory-limit.md) it peaks at 182 to 212 MiB.

It is still slow, and Pebble's stalls all have the reason `memtable count limit reached`. A replica's share is under 2 MiB, so it takes a checkpoint after almost each entry. A flush writes one table
for each space and first byte of a key, and syncs them one after another. A node that applied 400 MiB wrote 2,690 tables in 102 flushes, at 12 ms each, and was flushing for all of its 33 s.
Syncs in parallel, or a replay of one replica at a time, should shorten that. Neither was attempted.

**Failed attempts.** A wait of up to 500 ms for the heap to shrink, before each large entry, gave 225 to 262 MiB. That wait also delays the end of the replica's own checkpoint.
One collection before each large entry, with two compactions instead of four, gave 236 to 261 MiB.

**Tests.** `TestFollowerWithALowerLimitStaysNearIt` failed with `the process has used 352 MiB, expected at most 256 MiB`, and `TestPrewriteAboveItsShareIsNotBlockedByTheLocksOfAnotherPrimaryShard`
with `should not contain "20: error OVERLOADED"`. `internal/shard/lock_values_test.go` decides a transaction at each stage of a checkpoint.
