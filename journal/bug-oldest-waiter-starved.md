# With overlapping prefixes, the oldest waiter was never woken

**Found by** an independent tester (a model) of recorded histories.

**How it showed.** A newer waiter on a shorter prefix was woken 26 times for one entry, and the older waiter never.

**Cause.** Age was compared only within one watched range, and the first range took the only offer of a key.

**Fix.** Watches are numbered per leader, and an offer goes to the oldest that accepts it in any range that contains the key.

**Test.** The script `watch_overlap` of `internal/shard`.
