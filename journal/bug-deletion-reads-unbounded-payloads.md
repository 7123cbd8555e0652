# One read of DeleteOldestBatch could fetch 1 GB

**Found by** an independent tester (a model) of the queue's fixes, by reading.

**How it showed.** After a batch of small jobs, a deletion of 17 jobs of 256 KiB read all 96 that had finished, 25 MB. With 1,000 jobs of 1 MiB, that would be 1 GB.

**Cause.** `DeleteOldestBatch` had begun to read the records, to detect stale entries. It sized the read by the previous batch's mean. That suits `Ready` entries, which hold the size of any large payload, but `Finished` and `Dead` entries hold none.
The migration had the same mistake: after 4 small payloads, it read the rest of its 512 records at once.

**Fix.** Both read at most 32 records at a time, so at most 32 MiB.

**Not chosen.** A size in these entries would not help with the stored ones. Assuming the largest payload would take 200 round trips for 1,000 small jobs.

**Not changed.** A claim still estimates the payloads of `Ready` entries that a version without sizes has written.

**Tests.** `TestDeletionAfterPayloadsHaveGrownReadsABoundedSize` and `TestMigrationAfterPayloadsHaveGrownReadsABoundedSize` failed before.

**Cost.** A deletion of 1,000 small jobs takes 32 reads in sequence instead of one, and a migration of 512 entries 17 instead of 2.
