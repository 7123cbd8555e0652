# Claims that no worker received

## Problem

A lease starts before its commit. On slow nodes, `RequeueStalled` revoked leases that `WaitAndClaim` had not returned yet. With nodes that ran for 20 ms of every 100,
leases of 100 ms and `MaxAttempts` 1, the workers received 23 of 40 jobs (`TestJobWithOneAttemptRunsOnceOnSlowNodes`). They now receive all.

## Options

| option | why not |
| --- | --- |
| Count the attempt at the first heartbeat or at the end. | A job that crashes its worker would never run out of attempts. |
| Confirm the delivery in a second transaction. | One more transaction per job, whose commit can be just as late. |
| Decrement `Attempt`. | It is the fencing token, and another worker may already hold the next one. |
| Increment `MaxAttempts`. | It changes the user's field, and `Attempt` would still count the claim. |
| The claim's timestamp as the fencing token. | Existing programs use `Lease.Attempt`, and a restore changes the timestamps. |
| **Move one from `Attempt` to `UncountedClaims`.** | Chosen. The fencing token is their sum, which stays the same in any state. A redrive can move all attempts in the same way. |

Only a job with an uncounted claim has the longer record of version 2.

The release also replaces the table of late claims, the splitting of a renewal by shard, and the background expiry: 250 lines became 145. Late claims had waited for another call of the same
process and tenant, which might never come. A released job is ready for any worker, with its `ReadyAt`. After a release, the call's next claim is longer by twice the lost time, or it could lose every lease.

## Limits

- Until the release commits, the job can be `Dead`, and `DeleteOldest` could delete it. A client that crashes first leaves the attempt counted, and at first so did one that was closed.
- A release after a revocation first recognized its job by ID, tenant, payload and limits. It now uses a [revocation list](queue-revocation-list.md).
- A first version of the outage test killed the nodes during the claim's commit. It passed without any release. It now blocks the renewal, and asserts `UncountedClaims`.
