# Heartbeats kept the locks of decided transactions

**Found by** an independent tester (a model) of transactions.

**How it showed.** A client lost its link to the primary's node. Its transactions were aborted, but their secondary locks blocked all readers for as long as the link was down.

**Cause.** Each heartbeat also postponed the leader's next request for the outcome.

**Fix.** A heartbeat moves only the expiry. The leader asks every 500 ms, which costs one request per such interval for a lock that lives that long.

**Test.** The script `heartbeats` of `internal/shard`.
