# A repeated gateway `Commit` waited for unreachable shards, and changes the code of a failed condition

**Found by** the developers, in a [review](transaction-review.md).

**The wait is fixed.** A commit probes its unreachable participants before it locks anything, and did so even after its primary had decided. A resumed commit
now asks the primary meanwhile, and skips the probes after a decision. `TestRepeatedCommitNeedsOnlyItsPrimaryOnceDecided` in `internal/coordinator` shows it.

**The code is open.** The repetition of a `Commit` that got `failed_precondition` gets `aborted`. The primary's record holds no reason for an abort,
so a fix needs the reason and the key in the replicated command and in the stored outcomes. Evaluating the condition again was considered and not built: it
needs the other shards, and cannot repeat the answer once the key has changed. `aborted` is true and safe, and the rerun evaluates the condition.
`TestRepeatedCommitRepeatsItsFailedCondition` in `internal/gateway` is the expected failure.
