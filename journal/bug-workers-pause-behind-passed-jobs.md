# Workers paused behind more than 1,000 jobs on an unavailable shard

**Found by** an independent tester (a model) of the clients, as a lead.

**How it showed.** Behind 1,500 such jobs, a worker repeatedly claimed nothing for about 265 ms, although further jobs were due.

**Cause.** An operation passes at most 1,000 entries. One that stopped at that limit counted as having found only blocked jobs, so workers left the partition for 250 ms per 1,000 entries.

**Fix.** They pause only if the scan has reached the last due entry.

**Not changed.** A client first loses one request timeout per unavailable shard: 13 to 26 s with 2 of 5 nodes down and 20 shards.

**Test.** `TestWorkersPauseOnlyAfterPassingTheLastDueEntry`.
