# Locks whose primary shard was down made healthy shards refuse every write

**Found by** an independent tester (a model) of the fixes to the transport and the memory limit. About 230 transactions of 100 KB were abandoned on nodes of 256 MiB,
and the shard of their primary keys lost its quorum. A put of 1 byte then failed on 2 of the 11 other shards.

**Cause.** Such locks cannot be resolved, and they filled the node's [budget for locks](bug-locks-exceed-memory-limit.md). The budget for large
prewrites and a shard's limit of 65,536 prepared transactions had the same fault.

**Fix.** Once one of the three limits is reached, the transactions of each primary shard may still use the limit divided by the number of shards.
A fixed partition was rejected, because it would leave a load on one shard only that fraction.

**Cost.** In the worst case locks take twice their part of the memory limit. Each replica hashes the primary key and updates two maps when it adds or removes a transaction; that was not measured.

**Still open.** While unresolvable locks fill the budget for large prewrites, a transaction that needs more than its primary shard's part on a node is refused.
With 16 shards that part is 1 MiB at 256 MiB, and 16 MiB at 4 GiB. `TestPrewriteAboveItsShareIsNotBlockedByTheLocksOfAnotherPrimaryShard` is the expected failure.
An overdraft for each primary shard was rejected, because it would allow a transaction of the largest size per shard.

**Tests.** `TestLocksOfOnePrimaryShardDoNotBlockThoseOfAnother`, `TestShareBoundsWhatIsGrantedBeyondTheLimit`.
