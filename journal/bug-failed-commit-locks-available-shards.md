# A failed commit keeps its locks on available shards (open)

**Found by** the developers, as [a cost of a fix](bug-wire-client-splits-outcome.md).

**How it shows.** With 2 of 5 nodes stopped, a commit whose primary key is on an unavailable shard fails. A read of its other key, on an available shard, still waits 20 s later.

**Cause.** A secondary follows only the primary's decision. It cannot check a coordinator's promise to send no `Commit`.

**Why no complete fix exists.** Take two runs in which the primary's shard fails after all prewrites. In one it has applied `Commit`, in the other not, and the coordinator gets no answer.
The secondary has received the same messages in both, so removing its lock would split the first transaction. Only a second authority over the outcome could tell them apart.

**Narrowed.** A commit waited for the primary's shard only once that had been unreachable for a second. It now locks the primary alone first as soon as the router suspects its leader:
at a closed connection or a redirect, or after 100 to 800 ms without an answer. The order of prewrites is no safety rule, and the gateway's commits already use this one.
A commit above 64 KiB keeps [its own order](bug-buffered-upload-expires-locks.md).

**Cost.** One more replication round for a commit that starts during such a search.

**Not built.** Always locking the primary first would also cover a client that has not yet noticed the outage. It costs every commit a round, and leaves the case above.

**Tests.** `TestFailedCommitLeavesNoLockOnAnAvailableShard` and `TestCommitLocksNoSecondaryDuringASearchForThePrimarysLeader` found the key locked before the change.
`TestCommitThatIsFirstToMeetAnOutageLeavesNoLock` is an expected failure.
