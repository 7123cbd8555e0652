# A delegated `DeleteOldest` blocked on an unavailable shard

**Found by** an independent tester (a model) of the clients, as a lead.

**How it showed.** With the oldest job's record on a shard without a majority, `Update` ended after 90 s with `transaction outcome unknown`, instead of passing that job.

**Cause.** The record, which the operation does not read, was its first write and so its primary key. Only the primary's shard can abort a delegated commit.

**Fix.** The index entry is deleted first. Its shard has just answered the scan.

**Test.** `TestDeleteOldestPassesAJobOnAnUnavailableShard`. Its first versions passed without the fix, since a cluster's only client does not delegate.
