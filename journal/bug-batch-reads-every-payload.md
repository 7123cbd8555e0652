# A batch claim read 38 times what it returned

**Found by** an independent tester (a model) of the clients.

**How it showed.** Four claims returned 20 jobs of 1 MB and received 770 MB.

**Cause.** The records of all entries were read before the limit of 4 MiB was applied.

**Fix.** Each read takes as many records as fit at the mean size of the tenant's previous read. The first batch assumes the largest value, and so costs one more round trip.
One batch can still read too much when a tenant's payloads jump from small to large: the index does not hold sizes, and a read has no byte limit.

**Test.** `TestBatchSize`, subtests "large payloads" and "small payloads".
