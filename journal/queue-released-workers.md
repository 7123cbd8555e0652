# Released workers beside the formats of version 6

## Problem

`Apply` kept the hashes of a job's last 8 operations in its record, as format 3. A worker of version 5 moves a `Ready` job whose record it cannot read to the `Dead` index, where it never runs.
So one `Retry` or `Redrive` through the service sufficed for such a worker to stop a job. This was found by reading both decoders.

The finalization excludes Go programs of version 5, since the nodes refuse their protocol. It cannot exclude copies of `examples/`: they send ordinary gateway calls, which carry no version.

## Options

Only the last was built. The objections are reasoning.

| option | objection |
| --- | --- |
| Tell users to move their workers first. | One forgotten worker stops jobs silently. |
| Let the gateway refuse the commit that moves such a job. | The gateway would have to know the layout of queues under any prefix, and the worker exits on that error. |
| Give such a job a ready entry of another length, which those workers skip. | Their scans reserve the entry again and again, and a tenant with only such workers never runs the job. |
| Put the receipts under a key of their own. | Every deletion of a job would write one more tombstone, also in the main job, since `DeleteIf` reads nothing. |
| **Put them into the revocation list.** | A retry, release, cancellation or redrive reads and writes one more key, on the shard of the job's `Finished` entry. |

The list is already deleted with its job. A released worker only removes its own token from it, so receipts behind a separator survive.
A completion keeps its one receipt in the record, so it writes no further key. A cancellation is a value of the state byte, which also fits a record of the largest payload.
No worker has a reason to read an ended job. One that undoes a claim of such a job leaves it as it is.

A `Redrive` now empties the list's tokens, which replaced a search of the receipts for redrives.

## Before the finalization

Go programs of version 5 share the queue, and a rollback leaves only those. `Apply`, `Cancel`, `Redrive`, limits, request IDs, `Maintain` and the service are refused.
`Enqueue` with a deadline must keep working, so it omits the timer, and the job expires at its claim as in version 5. `Repair` adds the timers later.

`TestReleasedExamplesRunEachJobOnceThroughAnUpgrade` builds version 5 from git, and runs its workers through an upgrade, a rollback and the finalization.

## What remains

The example workers ignore pauses and running limits. They also leave the timer of a job that they claim, until `Maintain` or `Repair` deletes it.

## Two changes that were undone

Both broke a sentence in the manual of version 5. `RequeueStalled` and `DeleteOldest` returned `ErrUnavailable` in an outage instead of `ErrEmpty`.
A wrapper of a `Txn` was found by its `ID`, which takes a snapshot, instead of through `BatchGet`.
