# The test of `DeleteOldest` in an outage forbade a documented `ErrEmpty`

- Found by a run of CI at a load average of 100: `TestDeleteOldestPassesAJobOnAnUnavailableShard` got `no job is due`.
- Cause: after the first attempt's failure, the client pings each shard of its job. The available shard of the counters took over 500 ms, so both jobs were passed, which the documents allow.
  With 10 copies of the test on 2 CPUs, 12 of 40 runs failed, and a debug build logged that shard as unavailable 12 times.
- Fix, in the test: it repeats the call after `ErrEmpty`, for up to 10 s. It must still delete the second job.
