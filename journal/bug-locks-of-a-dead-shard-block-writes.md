# Locks whose primary shard was down made healthy shards refuse every write

**Found by** an independent tester (a model) of the fixes to the transport and the memory limit. About 230 transactions of 100 KB were abandoned on nodes of 256 MiB,
and the shard of their primary keys lost its quorum. A put of 1 byte then failed on 2 of the 11 other shards.

**Cause.** Such locks cannot be resolved, and they filled the node's [budget for locks](bug-locks-exceed-memory-limit.md). The budget for large
prewrites and a shard's limit of 65,536 prepared transactions had the same fault.

**Fix.** Once one of the three limits is reached, the transactions of each primary shard may still use the limit divided by the number of shards.
A fixed partition was rejected, because it would leave a load on one shard only that fraction.

**Cost.** In the worst case locks take twice their part of the memory limit. Each replica hashes the primary key and updates two maps when it adds or removes a transaction; that was not measured.

A transaction that needed more than its primary shard's part, 1 MiB with 16 shards at 256 MiB, was still refused. [Stored values](bug-lock-values-stay-in-memory.md) no longer count against it.
An overdraft for each primary shard was rejected, because it would allow a transaction of the largest size per shard.

Keys, and values below 256 bytes, stay in memory, so unresolvable locks of very many such keys kept the overdraft, and still caused that refusal. Now a wait of 3 s without a release
starts a second overdraft, for one transaction at a time whose primary shard has no older locks beyond its part. It ends at the excess of 60 MiB at which a follower reports a shortage, and takes no right from the first.
The first such transaction waits for those 3 s. If its locks cannot be resolved either, as after the loss of a second shard, later ones are refused: memory that cannot be released has to have a bound.
Before the fix, `TestPrewriteAboveItsShareIsNotBlockedByLocksOfManySmallValues` failed with `should not contain "20: error OVERLOADED"`.

**Tests.** `TestLocksOfOnePrimaryShardDoNotBlockThoseOfAnother`, `TestShareBoundsWhatIsGrantedBeyondTheLimit`, `internal/lockbudget/stall_test.go`.
