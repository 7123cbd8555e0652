# A job with a key on a dead shard blocked its partition

**Found by** an independent tester (a model) of the clients, as a lead. A later independent tester (a model) of the clients found on real processes that `WaitAndClaim`
reran a claim whose commit needed a dead shard, and so stopped serving the healthy partitions: 4 workers claimed 1 to 6 of 200 jobs. With the fix they claimed all in 12 s.

**How it showed.** With 2 of 5 nodes down, a worker had "0 of 125 jobs are claimed" after a minute, although those 125 of 300 jobs needed only available shards.

**Cause.** A job's record, lease and running entry are on three shards. Every claim took the same head entry, and failed on one of those.

**Fix.** When a read or commit of an operation gets no answer, the client pings the shards of its jobs until they answer. Operations meanwhile pass the jobs that need such a shard, and remember
where those end. A worker does not watch a partition for 250 ms after it had only such jobs, which would keep the watch firing.

**Cost.** Each client first loses one request timeout per unavailable shard. Passed jobs lose their order until the shard returns.

**Open.** The Python and Node.js workers cannot tell a key's shard, and must repeat a `Commit` of unknown outcome. They still stop at such a job (`TestExampleWorkersPassJobsOnAnUnavailableShard`).
So do a `Plain` queue, and a `Txn` that does not wrap the Go client.

**Test.** `TestClaimsPassJobsOnAnUnavailableShard`.
