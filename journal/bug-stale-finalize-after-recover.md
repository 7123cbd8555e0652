# A commit from before a lossy `recover` could follow the reported abort

- Suspected in a review (by a model) of the search for lost commits, and reproduced in a test of one shard: a secondary that had answered the search with `PREPARED` applied a delayed `Finalize`, or a delayed
  status of the former primary, as committed. The recovered primary reports an abort on that answer, so a rerun would apply the writes twice.
- Cause: a secondary took any proof or answer of the primary as final, although a forced election can discard a decision.
- Fix: below the recovery fence, a secondary commits only after asking the primary, whose leader confirms its leadership first. It asks again if it has answered a search meanwhile.
  A search that overtakes the fence replicates one above its transaction before it is answered, so the rule survives a change of leader.
- Cost: such a commit takes one more round trip on each secondary, and needs the primary. A commit that no secondary had applied is now lost entirely, where a late `Finalize` could restore it.
- Tests: `TestFinalizeFromBeforeARecoveryDoesNotCommitASearchedLock` and `TestStatusFromBeforeARecoveryDoesNotCommitASearchedLock` (`actual: "finalize 10: committed at=30"`),
  `TestDeposedPrimaryDoesNotConfirmACommit` (`Expected nil`), `TestSearchedLockCommitsOnceThePrimaryConfirmsIt` (no second query).
