# An upload that the network buffers for over 2 s expired its transaction's locks

**Found by** the developer (a model) of the [fix for slow downlinks](bug-slow-client-downlink.md), as two unexplained results.

**How it showed.** Through a proxy at 1 Mbit/s, one worker claimed 0, 0 and 2 jobs of 1 MB in 100 s. The link allows 6.
Once a job had failed, each rerun failed with "cannot prewrite txn: aborted", and the worker never reached the next job.

**Cause.** A claim writes the job's record again, which takes 8 s. A small prewrite to another shard of the same node can precede it on the connection.
The heartbeats of that lock then wait behind the upload in the buffers of the kernel and the proxy. `chooseTTL` allows 4 µs per byte, but at most
`MaxAdaptiveTTL` of 2 s, also on retries. The secondary's leader aborts the transaction at the primary. This is what
[the earlier fix](bug-large-value-expires-own-locks.md) left. In a build with logging, each of 10 aborts followed the expiry of a secondary's TTL of 2 s by 6 s.

**Wrong guess.** The `SkipLocked` reservation of 500 ms does end during the download, but a single worker has no competitor.

**Attempts.**

- With a TTL of 20 s, two runs each claimed 6 jobs without a rerun. It was not landed: a dead client's locks would block readers ten times
  longer than the documented 2 s, and a slower link would still fail.
- Not built: a leader that extends a lock while its sender's connection delivers a frame. It would keep the limit for dead clients, but needs the transport
  to report progress to the shards, and no time was left to test that.
- The first version of the test used two shards on three nodes, and committed. It fails once both shards have the same leader.

**Fix for one large value.** A commit above 64 KiB sends its prewrites in descending order of size. No lock then exists during the largest upload, and
the documented TTL stays. A claim of one job has one large value. The order of prewrites was never a safety rule. The fix was tested in virtual time only.

**Fix for several large values.** The lock of the largest prewrite still waits for the second largest. If a large commit is aborted after it has run for longer than its TTL, its coordinator gives
later large commits twice that TTL, up to 10 minutes. The TTL thus doubles until a rerun commits. The coordinator keeps it, not the retry state, so a loop without `WithRetryOf` and the next job gain too.
It ends after a minute without a large commit that took over 2 s. A TTL decides only when a leader asks the primary to abort, so no outcome depends on it. This was tested in virtual time only.

**Cost.** The first such commit is uploaded once per doubling. If that client then dies during a large commit, its locks last for the longer TTL instead of 2 s. A partition doubles the TTL for a minute, and [a pause does not](bug-pause-raises-the-ttl.md).

**Not covered.** A small commit can lose its locks behind the upload of another transaction of its client, and is rerun.

**The 128 workers.** A repetition at 10 Mbit/s claimed 175 jobs of 500 kB in 348 attempts. The end of the run cancelled 128 attempts, one per worker.
Only 45 were reruns: 5 after an overload refusal, 40 after a conflict, and none after an expired lock. The conflicts fit reservations
that end during a download, which is their documented cost, but that was not tested separately. The result of 70 jobs did not recur in this one run.

**Tests.** `TestCommitFinishesBehindItsOwnBufferedUpload` failed with "transaction aborted" before the fix. So did `TestCommitFinishesBehindTwoBufferedUploads`. `TestTTLExceedsItsBoundOnlyWhileLargeCommitsNeedThat` covers the bounds.
