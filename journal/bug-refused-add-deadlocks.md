# The check of a refused add could deadlock

- Found by the simulator, in 1 of the first 300 seeds of a new workload that adds to values whose type changes. A lock stayed
  for the whole recovery timeout without any fault, and its keys were unreadable. No release has the bug: it came with
  [the validation before `ErrNotInteger`](bug-value-failure-hides-conflict.md).
- Cause: the coordinator confirms a refused add with a read of its key, while it keeps its other locks. A read waits for any lock. In the trace, that read
  waited for a younger transaction, and both kept sending heartbeats. The younger one needed a key that the older one writes.
- Fix: the read names its transaction in `holder_start_ts`, and the leader applies the wait rule of prewrites and validations.
  A younger transaction's lock is then a conflict, and so is the transaction's own, which a duplicate of the refused prewrite can take.
- Cost: such a commit is rerun before it can report `ErrNotInteger`.
- Rejected: a validation of the key instead. It would fail on any version above an old start timestamp, such as that of a `nextTxn`.
- Tests: the script `lock_holder_reads` and `TestRefusedAddIsConfirmedAtAFreshTimestamp`. `TestAddsToChangingTypes` has the workload.
