# A leader reported a lock wait for a request that waited for no lock

**Found by** a reader (a model) of [the fix that added the report](bug-lock-waiters-fill-the-window.md), as a lead. It was reproduced only in a test of one shard.

**How it showed.** A scan waited briefly for a lock, and then for a one-phase commit to be replicated. It still got `QUEUED` with `is_lock_wait`, for which a client opens its window although the shard is slow. No answer was wrong.

**Cause.** The sweep of every list of waiters sent the report. Its time also shared a field with the progress reports of long reads, so by the code either could cause or suppress the other.

**Fix.** Only the waiters of a lock are reported, and the report has its own field.

**Test.** `TestScanWhoseLockWaitHasEndedIsNotReported` failed with `"scan" got a lock-wait report, but is no read or scan that waits for a lock`.
