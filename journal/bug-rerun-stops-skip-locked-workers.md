# The rerun of one slow transaction stopped all `SkipLocked` workers

**Found by** an independent tester (a model) of the transaction core.

**How it showed.** A transaction of 3 s claimed a job and conflicted on another key. During its rerun, 16 workers claimed nothing for 2.8 s.

**Cause.** The rerun acquired the entry that its failed attempt had taken. Each worker took that entry, was refused and queued behind it.

**Fix.** The next `SkipLocked` scan may return other entries, so the rerun of a transaction with such a scan acquires only keys on which it has met contention. The gateway tells from the read tokens.

**Rejected.** Omitting only the returned entries. The workers would then queue on the job's record.

**Cost.** Such a transaction may need one attempt per contended key, up to [ten](bug-skip-locked-update-of-many-keys-starves.md).

**Test.** `TestRerunOfASkipLockedScanAcquiresOnlyContendedKeys`.
