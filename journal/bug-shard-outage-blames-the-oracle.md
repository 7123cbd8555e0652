# With no leader of any shard, `get` blamed the timestamp oracle

**Found by** an independent tester (a model), in a cluster of one damaged shard. The error was `timestamp oracle: unavailable: no leader of shard 1`, although the oracle served.

**Cause.** A client with a small share of the load forwards its timestamp requests through the leader of a shard, and replaces that shard if it is unreachable. If all were, the request failed with the timeout of its envelope.

**Fix.** While no shard is reachable, a forwarded request for the metadata group is sent directly. The read that follows names its shard.

**Cost.** One more connection per client during such an outage.

**Test.** `TestTimestampRequestGoesDirectlyIfNoShardHasALeader` failed before the fix.
