# Long reads and validations timed out and started again

**Found** by an independent tester (a model) of the versioned store. An open snapshot could not read a key after 4,000 overwrites of 1 MiB, and a transaction
that had scanned 15 million keys could not commit. Each failed after 5 s with "no leader of shard", on an idle cluster.

**Cause.** The leader was silent until it had finished, so the router sent the request again and then gave up.

**Fix.** A preload runs in parts of at most 64 reads or 4 MiB. After a part, a request that is older than 500 ms gets `QUEUED`, at most twice a second, which restarts the
router's timeout. So do the requests that wait for a preload of that shard. A hung disk completes no part, and its requests still time out; the error then says that the leader
responds. A preload stops when the term ends or the safe point passes its timestamp.

Reading the code showed other ways to lose the work, or to repeat it on the loop:

- A checkpoint during a preload made a scan read the history again, and a later write of the key could make a `Get` read all of it on the loop. A rollback that has undone
  a put or delete is now final, and passes to the next preload.
- A read that had waited for a lock, or whose preload had omitted a key for its size, read the history on the loop. It now preloads again, or ends its response before that key.
- Validations and `SkipLocked` scans preloaded history that they do not use.
- The router counted the time of a queued call as latency, which delayed the resends of lost requests to that shard.

With only these changes, the large validation finished after 52 and 57 s at a load average of 100 on 32 cores, but both commits were aborted: their locks had a TTL of 50 ms.
The TTL now grows by 10 µs per scanned key, as it does per written key.

**Cost.** The work is as long as before: the read is linear in the overwritten bytes, and took 15 s after 16,000 overwrites on that machine. The locks of a crashed client that
has scanned many keys last longer, up to 2 s.

**Tests.** `internal/shard/long_read_test.go`, `internal/router/progress_test.go` and `TestTTLGrowsWithTheScannedKeys`.
