# A pause made the client drop its releases

**Found by** two independent testers (models), of the job queue and of recorded histories.

**How it showed.** A worker paused during a claim, and again for 13 to 20 s during its releases. Up to 595 of 2,000 jobs with one attempt stayed `Dead`, although no worker had received them.

**Cause.** `commitRelease` took `ErrTxnTooOld` for final, although it only means that the snapshot has expired. The same mistake was in `commitClaim`: it started no release if the outcome of the claim had expired.

**Fix.** A release is now [idempotent](queue-revocation-list.md). It repeats until it has committed or the client is closed, and follows every claim that is not known to have aborted.

**Also checked.** A tester had seen leases revoked before their delivery while each of three nodes ran for 20 ms of every 100, with leases of 600 ms.
I repeated that after the fix, with 100 jobs and 16 workers, 6 times each with leases of 600 and of 150 ms. The runs had 1 and 42 unreturned claims in all. In the end, `Attempt` equalled the deliveries for every job.
A first version of that check met no unreturned claim, and so showed nothing.

**Tests.** `TestLateRelease`: "repeats after an expired snapshot", "follows a claim whose outcome has expired" and "is idempotent" failed before.

**Cost.** None beyond the list.
