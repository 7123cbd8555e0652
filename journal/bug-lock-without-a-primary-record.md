# A lock whose primary record a recovery had lost stayed for its TTL

- Suspected in a review (by a model) of the search for lost commits, and reproduced in a test of a cluster: the lock stayed even if another shard had committed the transaction. A TTL can be 10 minutes.
- Cause: the primary's shard answered "pending", as for a prewrite in transit.
- Fix: once its safe point has passed the transaction, no prewrite can create the record. It then reports the locks as expired, and their leaders resolve them.
- Rejected: aborting at once below the fence, which would abort live commits whose prewrite waits for the recovered shard.
- Cost: none. The lock still stays until the safe point passes it, about 10 s after the transaction began.
- Test: `TestLockWhosePrimaryRecordIsLostEndsBeforeItsTTL` (`actual: "PREPARED"`).
