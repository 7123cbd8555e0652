# A repeated gateway `Commit` waited for unreachable shards, and changed the code of a failed condition

**Found by** the developers, in a [review](transaction-review.md).

**The wait is fixed.** A commit probes its unreachable participants before it locks anything, and did so even after its primary had decided. A resumed commit
now asks the primary meanwhile, and skips the probes after a decision. `TestRepeatedCommitNeedsOnlyItsPrimaryOnceDecided` in `internal/coordinator` shows it.

**The code is fixed.** The repetition of a `Commit` that got `failed_precondition` got `aborted`, the opposite advice, because the primary's record held no
reason for an abort. In Go, a repeated `Commit` or `Prepare` also matched `ErrTxnAborted`. The `Abort` now carries the key, the kind of failure and the digest, and
the stored outcome keeps them. A commit with that digest reports the reason. A gateway commit whose `Abort` finds the transaction aborted without one reports `aborted`,
as its repetition will. Evaluating the condition again was not built: it cannot repeat the answer once the key has changed.

The simulator's checker then failed on several seeds: it required a failed condition to be true during each repetition, which is the old behaviour. It now requires that between the first
commit of those mutations and the repetition's answer. The black-box checker had the same rule, and its histories failed in most runs, with up to 15 violations.
It has the new interval too, and now also requires all repetitions of one commit to report the same code and key.

**Cost.** The outcome of a failed condition is longer by its key and about 12 bytes.

**Tests.** `TestRepeatedCommitRepeatsItsFailedCondition` and `TestRepeatedCommitRepeatsItsFailedAdd` in `internal/gateway` failed with
`aborted: shard 8: transaction aborted: cannot prewrite txn 2560`. `TestRepeatedPrepareAndCommitRepeatTheirValueFailure` failed with
`Target error should not be in err chain: found: "transaction aborted"`. `TestAbortReasonSurvivesLeaderChange` in `internal/shard` and
`TestAbortReasonDecidesTheErrorOfAResumedCommit` in `internal/coordinator` were written with the fix.
