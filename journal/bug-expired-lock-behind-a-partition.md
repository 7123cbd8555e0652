# An expired lock stayed behind a partition between two shards

**Found by** reasoning about [blocked links](blocked-links.md).

**How it showed.** Two shards shared no node, and all links between their nodes were cut. The client reached both. A transaction's primary lock had expired and its key was readable, but a read of its key on the other shard still waited after 30 s.

**Cause.** The leader of the locked key asks the primary's shard for the outcome, and reached none of its replicas. Only the client reaches both shards, so no relay between nodes helps.

**Fix.** Once its queries have had no answer for 5 s, the leader names the lock in its `BLOCKED` responses, and a delegate passes that on. The waiter's router sends the same query, an `Abort` if the lock has expired and otherwise a `GetStatus`,
and returns the decision as a `Finalize`. That gives a client no new authority: the primary decides, and the secondary checks the decision's proof. The field is only sent, and the previous release ignores it.

**Rejected.** A client that resolves each lock for which it has waited long. It would add requests for every prepared transaction, and for a primary that is merely slow.

**Cost.** In an outage of the primary's shard, a client with such waiters sends it at most 64 requests, and none once it has found that shard unreachable. It then pings the shard, as after any other call.

**Not covered.** A lock without a waiter stays until the partition ends, and a `SkipLocked` scan skips its key (`TestSkipLockedScanPassesNoExpiredLockWithoutALinkBetweenItsShards`, an expected failure). A secondary whose key for proofs differs from the primary's refuses the `Finalize`.

**Tests.** `TestExpiredLockIsResolvedWithoutALinkBetweenItsShards` and the other two in `unresolved_lock_test.go` fail without the fix. They run whole nodes in virtual time.
