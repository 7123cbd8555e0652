# A repeated `Commit` returned an unknown outcome while its context was still valid

- Found by `TestRepeatedCommitReportsTheOutcome` in a run of CI: 4 of 1,000 repeated commits ended after 5 s of an outage of 7 s, with `transaction outcome unknown: timestamp oracle: unavailable`.
- Cause: a repeated `Commit` whose prewrites had succeeded runs `CommitPrepared`, which checks the commit timestamp against the oracle. It asked only once. The test reaches that state only if a node answers just before its pause.
- Fix: a transaction's own timestamp needs no check. `CommitPrepared` repeats the check until its context ends, as it repeats its `Commit`.
- Tests: `TestRepeatedCommitOfItsOwnCoordinatorNeedsNoOracle` and `TestCommitPreparedWaitsForTheOracle`, which both failed before.
