# A locked job still blocked claims with timeouts below 500 ms

- Found by an independent tester (a model) of the job queue, in the fix for [short calls](bug-locked-job-blocks-short-calls.md): calls of 300 or 400 ms claimed 0 of 20 healthy jobs in 45 s.
- Cause: the first check of the locks started 500 ms into a read or commit, and the end of the call stopped its timer.
- Fix: a read or commit whose context ends starts one check in the background, and a later call uses its result. Calls of 400 ms claim 20 of 20 jobs in 6.6 s.
- Cost: one request per shard of the jobs' records for each such call, and a ping if a lock is older than 500 ms.
- Test: `TestClaimsWithSubsecondTimeoutsPassJobsLockedFromAnUnavailableShard`. Before the fix: no claim within 90 s.
