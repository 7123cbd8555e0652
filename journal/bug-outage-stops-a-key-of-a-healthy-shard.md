# Reruns that needed an unavailable shard stopped a key of a healthy one

**Found by** an independent tester (a model) of the transaction core.

**How it showed.** 64 workers rewrote a counter and put a job on a stopped shard. Workers that used only the counter's shard committed nothing.

**Cause.** Each rerun queued on the healthy shard until its first renewal noticed the outage, 50 ms later. It then saw the entries of the others, predicted a conflict and queued again with its old priority.

**Fix.** An attempt has no entry while it needs an unreachable shard. It requests none if a shard of its spans is unreachable, and releases it when a read, a scan, the commit or a renewal finds such a shard.

**Cost.** A holder loses its spans in an outage of over a second, even if the shard returns before its commit.

**Tests.** `TestRerunAcquiresNothingWhileOneOfItsShardsIsUnreachable`, `TestHolderThatNeedsAnUnreachableShardReleasesItsSpans`.
