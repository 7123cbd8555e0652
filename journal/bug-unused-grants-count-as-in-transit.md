# Grants for dropped prewrites counted as in transit

An independent tester (a model) of the storage found two regressions of fbd8e30, on one node with a memory limit of 256 MiB:

- A transaction of 5 MB on a link of 2 MB/s never committed beside three other large writers, and slowed them to under 4 commits per second.
- After a client with 12 large writers was killed or paused, a commit of 200 KB took 16 s.

**Cause.** The limit for prewrites in transit was a condition of the grant. The leader therefore dropped each large prewrite that arrived during the
replication of another. The later grant filled that limit before the repetition arrived, and expired after 2 s: too early for the slow client, and in series for the dead one.

**Fix.** A grant depends only on the memory for locks. `BeginTransit` follows the arrival of the body. If the limit is full, the leader keeps
the body, which its reservation covers, and dispatches it in the order of arrival. A copy replaces the waiting body.

**Measured**, on a busy machine. The slow client commits in 3.0 to 3.6 s with one upload, and in 6.2 to 8.6 s with two beside 24 writers.
The commit after the kill takes 4.1 s, and 6.4 s after a pause of 16 writers. The tester measured 4.1 s and 6.7 s before fbd8e30: unused grants still hold the memory for locks for 2 s each.

**Cost.** A waiting body occupies memory. `TestLargestSingleShardTransactionsStayWithinTheMemoryLimit` stayed within 256 MiB in 3 of 3 runs. Before the fix it had peaks of 266 and 257 MiB in two runs, and others within the limit.

**Tests.** Before the fix, `TestPrewriteThatWaitsOnlyForTransitNeedsNoRepetition` failed with `expected: shard.codeRecorder{0}, actual: shard.codeRecorder{2}` (BLOCKED),
and `TestUnusedGrantIsNotInTransit` with `actual: shard.codeRecorder{24}` (QUEUED). The three tests in `internal/lockbudget/transit_test.go` now assert their waits at `BeginTransit` instead of `Reserve`.
