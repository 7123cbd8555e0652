# An attempt committed after its read had returned `ErrUnavailable`

- Found by an independent tester (a model) of transactions: `Put`, a `Get` during a pause of the node, then `Commit` returned nil.
  The documents say that the attempt cannot commit after that error.
- Cause: `client.Txn.fetch` discarded the transaction only after `ErrConflict`.
- Fix: it does so after every error that `Update` retries. A caller can no longer repeat such a read in the same transaction.
  Resumed transactions, which the gateway and backups read with, are unaffected.
- Test: `TestUnavailableReadAbortsTheAttempt`.
