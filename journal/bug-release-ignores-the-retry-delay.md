# A release discarded another worker's retry delay

**Found by** an independent tester (a model) of the job queue.

**How it showed.** A second worker retried a job with a delay of an hour, which made it `Dead`. The release of the first claim revived it, and it ran after a second.

**Cause.** A job that expired in `Retry` kept the `ReadyAt` of its previous attempt.

**Fix.** It stores the requested time, in all three languages. A release revives it only if it can run at that time.

**Tests.** `TestLateRelease`: "keeps a retry delay" and "revives no job whose retry delay exceeds its deadline"; `TestExampleWorkersKeepTheReleaseOfAnEarlierClaim`. All failed before.

**Cost.** The `ReadyAt` of such a dead job changes. A `Retry` of the previous release still stores no delay.
