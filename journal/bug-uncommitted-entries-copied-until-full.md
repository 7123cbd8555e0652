# A node without a quorum copied its uncommitted entries until its disk was full

**Found by** an independent tester (a model) of storage.

**How it showed.** Two of three nodes paused for 5 s beside large transactions. The third had 160 MiB free, filled it within 2 s, and could not write its next vote.

**Cause.** An uncommitted suffix was rewritten once it was older than the log retention. If the suffixes exceeded the retention, each copy made the others old again.

**Fix.** Such a replica now uses the copy of damaged replicas, which leaves copied bytes out of the age. A copy starts only if it fits beside those that are not yet synced.
A first version multiplied the size by the node's replica count. With 128 replicas, one blocked entry of 9 MB would then have pinned the log below 1.1 GB of free space.

**Test.** `TestUncommittedEntriesAboveTheRetentionAreCopiedOnlyOnce` wrote 805,040 bytes for 8,090 before the fix.

**Cost.** A suffix that does not fit keeps the log until its group commits.
