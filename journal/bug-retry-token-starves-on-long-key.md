# A gateway caller with the retry token starved on a long key

**Found by** an independent tester (a model) of the clients.

**How it showed.** Beside 6 Go workers on a key of 1,025 bytes, a caller that passed its token had 1 commit in 134 attempts, and 132 commits without the token.
The test failed with `"100" is not less than "100": attempts without a commit` in all of its four cases.

**Cause.** The token omitted the queue of a key above 1 KiB, and queues beyond its 4 KiB, but still counted the attempt. Only a first attempt requests open turns, so the caller got no turn of either kind.

**Fix.** A token has all of its queues and ranges, whatever their sizes, if they fit in 4 KiB. Otherwise it makes this and all later attempts of the transaction request open turns.
A part of the queues would not do: the holder of one turn may not use the open turn of another key.

**Rejected by reasoning.** A larger token exceeds the 8 KiB of metadata that gRPC clients accept. A hash in place of the key cannot be resolved by a leader that has no queue for the key yet.

**Cost.** A token with the first byte 8. Such a transaction has no age, and so has the limits of open and inferred turns.

**Test.** `TestCallerWithRetryTokenCommitsOnLongContendedKeys`.
