# A batch claim read 38 times what it returned

**Found by** an independent tester (a model) of the clients.

**How it showed.** Four claims returned 20 jobs of 1 MB and received 770 MB.

**Cause.** The records of all entries were read before the limit of 4 MiB was applied.

**Fix.** Each read takes as many records as fit at the mean size of the tenant's previous read. The first batch assumes the largest value, and so costs one more round trip.
That still read too much once payloads had grown: `"20480840" is not less than or equal to "7168000"`, for a claim of 5 jobs. The ready entry of a payload above 4 KiB now holds its size,
in version 3 of the entry. The mean applies only to the other entries, so one batch can still read too much of large jobs that an earlier version enqueued.

**Rejected.** A byte limit on reads: the shards answer in parallel, so it would return no prefix of the batch.

**Test.** `TestBatchSize`, subtests "large payloads", "growing payloads" and "small payloads"; `TestExampleProducersStoreTheSizeOfALargePayload`.
