# A lossless `recover` aborts open transactions (open)

**Found by** the design of [settlement](settlement.md), as its cost.

**How it shows.** After a `recover` that retires one replica of three and loses nothing, a read at an earlier snapshot and the commit of a prepared transaction get `ErrTxnAborted`. [Backups and restores](recovery-verification.md) fail too.

**Cause.** A rolled-back disk that has lost only a prewrite leaves no evidence, so every recovery aborts the transactions that began before it.

**Tests.** `TestTransactionsOutlastALosslessRecover` is an expected failure. It runs no backup or restore. No fix was attempted in this release.

**Left to try.** Reopen without decisions and without a new `min_start_ts` if every group, the metadata group included, is lossless without a confirmation, in each run of the recovery.
The proof is then that of an election. The router's refusal of earlier timestamps, the job queue's check of the generation, watches and restores all assume the abort, and each needs a review first.
