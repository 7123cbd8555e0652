# Waiters blocked forever after a restore at the same addresses

**Found by** an independent tester (a model) who followed users' reports.

**Symptom.** `WaitAndClaim` and `primakv watch` returned neither an event nor an error after a new cluster had taken the old one's addresses.

**Cause.** Every handshake failed with a cluster ID mismatch, which a watch treated as an outage. So did `Update`, which retries until its context ends.

**Fix.** The router records the addresses at which another cluster answers. If they are most of the map's nodes or of the endpoints, and no node
of its own cluster has responded for 3 s, watches and retries end with an `ErrUnavailable` that names the mismatch.

Failing at the first mismatch was rejected: one reused address during an outage would end every watch. A new cluster that takes only a minority
of both sets of addresses therefore still looks like an outage.

**Tests.** `TestWaitersFailWhenTheirClusterIsReplaced` in `internal/backup` and `TestCheckReplacement` in `internal/router`.
