# A commit that was acknowledged after `recover` was partly applied

- Found by an independent tester (a model) of recovery: of 16 transactions that were prepared before a recovery and committed after it, 5 lacked a write.
- Cause: a forced election discarded the locks of a secondary, and the primary committed on the strength of the earlier acknowledgement.
- Fix: the leader of a new epoch replicates a recovery fence on every shard. A primary commits a transaction that starts below it only after each participant has
  confirmed its locks, and otherwise aborts it. The recovered shard applies that rule from its election on. A transaction that has lost nothing still commits.
- Rejected: a check in `CommitPrepared` alone misses an ordinary commit in flight, and would make every such commit wait for all participants.
- Cost: the commit of an older transaction takes one more round trip, and needs all of its shards.
- The first way to distribute the fence had two bugs: see bug-recovery-fence-storm.md and bug-commit-overtakes-recovery-fence.md.
- Also: a late `Finalize` of discarded locks counted as an invariant violation. Below the fence it is now a warning, and still an error for its sender.
- Test: script `recovery_fence`.
