# A failed commit keeps its locks on available shards (open)

**Found by** the developers, as [a cost of a fix](bug-wire-client-splits-outcome.md).

**How it shows.** With 2 of 5 nodes stopped, a commit whose primary key is on an unavailable shard fails. A read of its other key, on an available shard, still waits 20 s later.

**Cause.** A secondary follows only the primary's decision. It cannot check a coordinator's promise to send no `Commit`.

**Test.** `TestFailedCommitLeavesNoLockOnAnAvailableShard` is an expected failure.
