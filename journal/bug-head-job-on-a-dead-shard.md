# A job with a key on a dead shard blocked its partition

**Found by** an independent tester (a model) of the clients, as a lead. A later independent tester (a model) of the clients found on real processes that `WaitAndClaim`
reran a claim whose commit needed a dead shard, and so stopped serving the healthy partitions: 4 workers claimed 1 to 6 of 200 jobs. With the fix they claimed all in 12 s.

**How it showed.** With 2 of 5 nodes down, a worker had "0 of 125 jobs are claimed" after a minute, although those 125 of 300 jobs needed only available shards.

**Cause.** A job's record, lease and running entry are on three shards. Every claim took the same head entry, and failed on one of those.

**Fix.** When a read or commit of an operation gets no answer, the client pings the shards of its jobs until they answer. Operations meanwhile pass the jobs that need such a shard, and remember
where those end. A worker does not watch a partition for 250 ms after it had only such jobs, which would keep the watch firing.

**Cost.** Each client first loses one request timeout per unavailable shard. Passed jobs lose their order until the shard returns.

**Expired jobs.** The claim of an expired job writes the Dead index, which the first fix did not check. `WaitAndClaim` ended with `context deadline exceeded` after 90 s.
Such a job is now passed once its record is read.

**The Python and Node.js workers** cannot tell a key's shard, and stopped at the head job: `job 01000000000000000000000000000003 is ready after 30s`. After a sign of an outage they now probe
each job's shards with a `Read` that has a short timeout, and pass the job if it fails. They settle a `Commit` that gets `unavailable` with `Abort`, and give up an attempt that they cannot end once its lease has expired.
Without the last, the test failed with `timeout after 1m30s waiting until the second job is finished`. Each passed job costs a worker about 0.3 s.

Two first versions failed. One resumed after the last passed entry for a minute, and so also skipped entries that were only reserved at that time. The other waited for a
repeated `Commit` to return `aborted`, while it kept returning `unavailable`.

**Open.** A `Plain` queue, and a `Txn` that does not wrap the Go client, still stop at such a job.

**Tests.** `TestClaimsPassJobsOnAnUnavailableShard`, `TestClaimsPassAnExpiredJobWhoseDeadIndexIsUnavailable`, `TestExampleWorkersPassJobsOnAnUnavailableShard`,
`TestExampleWorkersLeaveAJobWhoseCommitNeedsAnUnavailableShard`.
