# `status` showed 3 live replicas for a shard that had 2

**Found by** an independent tester (a model) of the status and the metrics.

**Cause.** The column counted every reported replica. A removed one reports until all members have applied its removal, and so while one is dead.

**Fix.** It counts the members of the latest configuration.

**Test.** `TestRemovedReplicaIsNotCountedAsLive`.
