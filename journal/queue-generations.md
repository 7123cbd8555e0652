# Caches of the job queue belong to a generation

## Problem

An enqueue reads nothing, and so trusts a cached partition count. A restore or a recovery can lower the stored one.

## Options

| option | why not |
| --- | --- |
| Use the latest count that was read. | Jobs are stranded for up to 10 s after the loss. |
| Read the count in each enqueue, or put a condition on it. | A round trip or a lock on one shard, for every tenant's enqueues. |
| Key the cache by the generation that the client last saw. | The first enqueue after a recovery is what shows the client the new one. |
| **The same, and the commit checks it.** | Chosen. |

Each recovery advances the oracle by 2^50, so a timestamp shows its generation, and no message changes. A transaction that has no timestamp yet is pinned to the client's latest generation.
If its commit gets a timestamp of another one, it aborts before it sends a write, and `Update` reruns it. Another implementation of `jobqueue.Txn` shows its cluster and generation in its ID. Without such an ID, it reads the count.

The counts that tell where to read still only rise, since reading an empty partition is harmless.

## Cost

One rerun per client after a recovery, and at the start of a client on a recovered cluster.

## Limit

The number also rises when the oracle crosses a multiple of 2^50 by itself, which only empties the cache.

Losing the metadata entry that crossed it is harmless by itself. A plan that may lose metadata entries skips at least 3 x 2^50, so the number rises unless the survivors have missed over 2 x 2^50 timestamps,
which takes about 100 days at a million per second. Beyond that it may stay the same, and `Repair` stores the counts. A larger skip would only move that bound, since [no survivor knows](bug-oracle-floor-of-an-old-cluster.md) how far the oracle got.
`TestRecoveryFromALongStoppedNodeRaisesTheGenerationOfTimestamps` passes for 0.5 and 1.5 x 2^50 missed timestamps, and is an expected failure for 2.5. It checks the number, not a stranded job.
