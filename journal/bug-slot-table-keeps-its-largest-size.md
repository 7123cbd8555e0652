# Each shard kept the slot table of its largest load

**Found by** an independent tester (a model) of the stated limits.

**Symptom.** One transaction of 100,000 keys per shard, one at a time, took a node of 256 MiB to 290 MiB after 156 shards. The idle heap grew by 1 MiB per shard.

**Cause.** The table from slots to addresses, and its free list, only grew. The budget counts only the current keys.

**Fix.** Once three quarters of the slots are free, the store renumbers the others and frees the rest. Pages that are freed when empty were rejected: one surviving key keeps its page.

**Cost.** One walk over the remaining keys on the event loop, after at least three times as many were evicted. It was not timed.

**Test.** `TestSlotsOfEvictedKeysAreReleased`.
