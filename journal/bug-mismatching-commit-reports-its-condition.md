# A repeated gateway `Commit` got `failed_precondition` after `already_exists`

**Found by** an independent tester (a model), as a lead.

**How it showed.** Copies of a commit with a false condition raced with other mutations under the same `txn`. Some copies got `already_exists`, and later ones `failed_precondition`.

**Cause.** One copy failed its condition before the primary had a record. The other mutations were then prewritten, which refused the further copies. The first copy's `Abort` then stored its
[reason](bug-gateway-repeated-commit.md) in the record of those other mutations.

**Fix.** A prepared record keeps a failed condition or add only if it has the record's digest. The first copy and all later ones get `aborted`. That `Abort` still ends the other commit, as it does after a conflict.

**Tests.** `TestMismatchingCommitNeverReportsItsCondition` failed with `round 1: the copies of one request got [already_exists already_exists already_exists failed_precondition failed_precondition]`.
`TestAbortKeepsNoValueFailureOfOtherMutations` failed in its case `other digest`.
