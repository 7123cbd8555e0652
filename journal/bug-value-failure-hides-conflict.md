# `ErrConditionFailed` for a condition that holds in every serial order

- Found by three independent testers (models), of transactions, histories and the clients, in plain concurrent use: a transaction
  reads one key and has a condition on another that follows from it. `ErrNotInteger` was only suspected, and the new test showed it too.
- Cause: a condition is evaluated on the latest state, and the coordinator reported the first error of any shard without checking the reads.
- Fix: after either failure, the coordinator takes a fresh timestamp and validates through it the read set and the writes that are not
  blind. A refused add was not served like a read, so its key is read at that timestamp as well. Direct, delegated and gateway commits share this code.
- Cost: two more round trips for such a failure, during which the other locks stay. A failed condition with nothing to validate has none.
- Rejected: serving a refused add like a failed condition on the leader. Only the apply detects it, so a replication and the oracle's
  answer would both have had to fit into the 500 ms for which a leader holds a request.
- Both history checkers had accepted a failure that was true in any state during the call. They now require that the reads hold in that
  state. With the old coordinator, 7 of the simulator's 100 seeds then failed.
- Tests: `TestValueErrorNeedsCurrentReads`, and `internal/coordinator/validation_test.go`.
- Both checkers apply the rule to `ErrNotInteger` too, and reject a committed add to text. Without the validation of a refused add, 22 of the 30 seeds of
  `TestAddsToChangingTypes` failed, and `TestNotIntegerHistory` had 7 violations. Without only the read of the key, those seeds pass, and a unit test fails.
