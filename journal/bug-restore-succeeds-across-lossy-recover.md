# A restore that ran across a lossy `recover` succeeded with keys missing

- Found by an independent tester (a model) of recorded histories: exit code 0, with 189,408 to 238,560 of 300,000 keys, and the rerun was refused as "not empty".
- Cause: the recovered metadata replica still named the run, and nothing told the run that shards had discarded its batches.
- Fix: a fence response has the shard's epoch. The run compares the epochs from before its first batch with those after its last, before it records the end of the load,
  and again in the responses to that record. If they differ, it ends as incomplete; in the second case it first raises `LoadStartTs`, which invalidates the recorded end.
  A run also stops writing if the version of the restore state has changed, because a rerun in a reverted `RESTORE_CHECKING` would refuse its keys.
- Cost: one more entry per shard and run. A lossless `recover` during the load also needs a rerun.
- That left a run that is interrupted after the record: see bug-restore-rerun-after-recover.md, whose fix replaces the raise of `LoadStartTs`.
- Tests: `TestRestoreAcrossLossyRecoverSucceedsOnlyWithAllKeys` failed with `Expected error with "the restore is incomplete" in chain but got nil`, and
  `TestRunStopsWritingAfterLossOfItsLoadingState` with `Expected error with "another restore has taken over" in chain but got nil`.
