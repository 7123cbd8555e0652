# Rewriting damaged metadata could delete a replica

**Suspected by** an independent tester (a model) of disk faults. With an added sleep of 200 ms, a start deleted all tables of a shard. The unchanged binary lost nothing in about 4,100 starts.

**Cause.** A rewrite excises one copy of a replica's state and then writes it again, and readers did not wait for it. A late report from Pebble's statistics started a second rewrite
while the replicas were loaded, and a space without a state is dropped as an incomplete snapshot.

Reading the code showed a second way to the same loss. An excision is durable at once, but the rewritten copy was not flushed. A rewrite of the other copy and a crash then left neither.

**Fix.** A read of a mirrored key opens its iterator under the lock of the rewrite, and a rewrite flushes before it excises. A snapshot whose view lacks the state fails and is sent again, as before.

**Tests.** `TestRewriteNeverHidesMirroredKeys` and `TestPowerLossAfterRewritesOfBothCopiesKeepsMirroredKeys`. Both failed without the fix, and without a sleep.
