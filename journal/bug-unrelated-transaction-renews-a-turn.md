# A retry loop that had ended blocked its key for a whole attempt

**Found by** an independent tester (a model) of [the fix for long attempts](bug-long-begin-starves.md), which had caused it.

**How it showed.** A worker gave up after 6 attempts of 100 s, and began a transaction on another key. An `Update` of the first key then took 103.9 s instead of the lease of 9 s.

**Cause.** The client renewed leases for each of its open transactions, and the leader matched them by their start time alone.

**Fix.** A renewal names the keys and ranges that its transaction has used, and extends only the turns that overlap them. A client records those only after a long attempt has failed.

**Rejected.** The leader could remember the readers of a turn's keys, but a rerun's read can arrive before its turn starts.

**Cost and limits.** A long attempt that first uses its key after the lease starves, as it did in 2bce71a: `TestLongAttemptThatUsesItsKeyLateCommits` is an expected failure.
An unrelated transaction with over 256 reads and writes still renews the turn.

**Test.** Both cases of `TestTransactionOnAnotherKeyDoesNotRenewATurn` failed with `"15s" is not less than "8s"`.
