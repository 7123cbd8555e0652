# A leader that stepped down left committed entries unapplied

- Found by an independent tester (a model) of suspected bugs. After a pause under load, replicas stayed behind their commit index, and `status` advised repairing the disk.
- Cause: `queueApply` set neither a timer nor `isDue` on a leader, which applies at the end of the batch. `abandonLedTerm` queues entries and steps down within one batch, so they waited for the next commit.
- Fix: entries that a leader queues stay due.
- Cost: none.
- Test: `TestLeaderThatStepsDownAppliesItsLastCommit` failed before.
