# Gateway commits that wait for a lock delay unrelated commits

**Found by** an independent tester (a model) of the fix for commits that wait for an unavailable shard. It is open, and a result of this version's memory budget.

**How it shows.** 60 callers repeat commits of 1 MB to keys whose locks cannot be resolved. A commit of 25 kB to a free key then takes up to 5 s through that gateway.

**Cause.** A commit keeps its part of the work budget while it waits, and the budget grants in order of arrival. The gate for unavailable shards admits these
commits, because their own shard answers.

**Not tried yet.** Charge a commit only its real size once it is decoded, instead of 12 times its body, and move one that waits to a budget of its own.

**Test.** `TestCommitsBehindALockDelayNoOtherCommit`, an expected failure.
