# The alert for an unavailable shard missed closed shards and those without a live replica

**Found by** two independent testers (models): one who worked as a customer, and one of the operator's tools.

**Symptom.** `max by (group) (primakv_replica_is_leader) == 0` stayed silent while all replicas of a shard were down, and while `recover` kept shards closed.

**Cause.** A group has no series without a live replica. The leader of a closed shard reported 1, although `status` counted it as not serving.

**Fix.** That leader now reports 0. Each node exports `primakv_group_count`, and the documented alert also compares it with the number of serving groups.
Exporting a zero for every absent replica would have kept the old expression, at the cost of a series per node and shard.

[An unfinished restore](bug-unfinished-restore-triggers-no-alert.md) was fixed later.

**Tests.** `TestLeaderOfAClosedShardDoesNotCountAsServing`, `TestMetricsShowAShardWithoutAnyLiveReplica`.
