# A lock stayed forever after `recover`

- Found by an independent tester (a model) of node identity: every request for the key timed out, and `abort` failed with "transaction too old".
- Cause: the recovered replica had lost the `Finalize` of a lock, and the primary's shard had since dropped the outcome. The resolver ignored `TXN_TOO_OLD` and asked again.
- Fix: the leader removes such a lock as aborted, and logs it. It first confirms its leadership, because a deposed leader can get the same answer for a lock that was committed.
- Test: script `forced_election`.
