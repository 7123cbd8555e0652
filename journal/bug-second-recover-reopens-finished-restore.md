# A second `recover` reopened a finished restore, whose rerun overwrote acknowledged writes

- Found by an independent tester (a model) of recorded histories: after a lossy `recover` of the only shard and a later lossless one of the metadata group,
  `status` listed an unfinished restore, and the rerun replaced 200 of 200 acknowledged values.
- Cause: the first recovery discarded the shard's record of the end of the load. `completeRestoreCheck` preferred that record to a state that had seen the same load finish.
- Fix: a state whose `LoadStartTs` covers the shards' load is kept in every phase. It has no cost.
- That left recoveries that discard the end everywhere: see bug-restore-rerun-after-recover.md.
- Test: `TestForcedElectionKeepsARestoreThatTheStateRecordsAsFinished` failed with `expected: 0, actual: 30` (`RESTORE_INCOMPLETE` instead of a timestamp).
