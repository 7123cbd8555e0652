# The simulator's final transaction never committed on a healthy cluster

**Found by** a search of new seeds. Seed 1100524 reported `no progress: transaction too old` for a minute.

**Cause.** That of the [check after a restart](bug-test-restart-probe-outlasts-its-snapshot.md). The seed retains versions for 50 ms, and the transaction's reads in sequence
always took longer. Each `ErrTxnTooOld` passed the simulator's check of the retention, so the test was wrong.

**Fix.** After that error, each prefix is scanned in a transaction of its own, which also writes to all shards. The history still ends with a read of every key, and the limits are unchanged.

**Failed attempt.** Read-only transactions for the scans: the simulator's attempts report only the end of a commit with writes.

**Test.** The seed failed before the change and passed after it. It is not pinned, because any change of a message alters its schedule.
