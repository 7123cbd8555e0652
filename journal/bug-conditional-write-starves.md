# A conditional write starved behind one-phase commits

**Found by** an independent tester (a model) of transactions.

**How it showed.** `PutIf` on a counter with 1,400 adds a second got no answer in 10 s.

**Cause.** A condition waits until no unapplied one-phase commit writes its key, and each later one extended that wait.

**Fix.** Later one-phase prewrites of the key wait behind the condition. It is now answered in 0.2 to 0.3 s under that load.

**Cost.** Those prewrites pause for the replication of the earlier ones, twice for a condition that fails.

**Test.** The script `condition_order` of `internal/shard`.
