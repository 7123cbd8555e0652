# No commit within 3 s of a restart beside a dead node (open)

**Found by** the simulator, in 1 of 10,000 seeds from 203000000 at 42c86b05: seed 203008737. Of 10,000 more from 203100000 at 8cedf57a, seeds 203106728 and 203108991 took 3.1 and 5.0 s; their logs were not read.
None of the 20,000 had a loss or a wrong answer.

**How it shows.** All groups have a leader 0.53 s after the restart. The check's transaction scans and writes all shards, and has not succeeded after 3.005 s. Its last attempt fails as too old for the simulator's short retention.

**Cause.** It is not established. The commit path now has [two more round trips and more syncs](cost-of-version-5.md), which may be all; 11,500 seeds before that change had no such failure. No fix was tried, and the limit of the check is unchanged.

**Test.** `TestCommitOfAllShardsFollowsARestartInTime` is an expected failure.
