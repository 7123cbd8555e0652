# An expired lock stays behind a partition between two shards (open)

**Found by** reasoning about [blocked links](blocked-links.md).

**How it shows.** Two shards share no node, and all links between their nodes are cut. The client reaches both. A transaction's primary lock has expired and its key is readable, but a read of its key on the other shard still waits after 30 s. Reads succeed when the partition ends.

**Cause.** The leader of the locked key asks the primary's shard for the outcome, and reaches none of its replicas.

**Considered, not built.** In this partition only the client reaches both shards, so no relay between nodes helps. A client could resolve each lock that it has waited for too long, but it cannot tell this partition
from an outage of the primary's shard, in which all waiting clients would add requests for that shard.

**Tests.** `TestExpiredLockIsResolvedWithoutALinkBetweenItsShards` is an expected failure. No fix was attempted in this release.
