# A locked job still blocked workers whose calls time out within 6 s

- Found by an independent tester (a model) of the job queue, in the fix of [locked jobs](bug-locked-job-blocks-all-workers.md): calls of 3 or 5 s claimed 0 of 20 healthy jobs in 45 s.
- Cause: the ping of the shard of the lock's primary ended with the call, before its own timeout of 5 s, so the client never learned of the outage.
- Fix: that ping outlives the call, and a later call uses its result.
- Rejected: treating the shard as unavailable after 500 ms, which would cancel commits during an ordinary election.
- Test: `TestShortClaimsPassJobsLockedFromAnUnavailableShard`. Before the fix: no claim within 90 s.
