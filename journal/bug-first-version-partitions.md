# A lower partition count stranded jobs of the first version

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Jobs that e702103 had spread over 8 partitions were read with a count of 2 after the upgrade. Three quarters were never claimed.

**Cause.** Claims learn a higher count from the key `{p}TENANT`, which the first version never wrote.

**Fix.** Each `Queue` scans the counter keys of partitions above 0 once, in the background, and stores the missing counts. The cost is one keys-only scan of
every shard per `Queue`, for which its first claim waits up to 1 s. A `Queue` that is only used with a `jobqueue.Txn` that does not wrap the Go client has no client for the scan.

**Rejected.** A scan in the claim's transaction would conflict with every `Add` to those counters, and fail while any shard is down. Probing one tenant's
partitions needs 10,000 reads, since the used ones can be sparse.

**Test.** `TestPartitionsAreFound`, subtest "first version".

**Example workers.** The Python and Node.js workers read only the stored count, so without a Go claim they never found those partitions (`timeout after 1m30s waiting until the output contains "found"`).
Each now scans the counter keys once too, and again after a minute if a shard was unavailable. The test is `TestExampleWorkersFindThePartitionsOfTheFirstVersion`.
