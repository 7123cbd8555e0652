# An expired lock stays behind a partition between two shards (open)

**Found by** reasoning about [blocked links](blocked-links.md).

**How it shows.** Two shards share no node, and all links between their nodes are cut. The client reaches both. A transaction's primary lock has expired and its key is readable, but a read of its key on the other shard still waits after 30 s. Reads succeed when the partition ends.

**Cause.** The leader of the locked key asks the primary's shard for the outcome, and reaches none of its replicas.

**Tests.** `TestExpiredLockIsResolvedWithoutALinkBetweenItsShards` is an expected failure. No fix was attempted in this release.
