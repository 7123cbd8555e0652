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

The number also rises when the oracle crosses a multiple of 2^50 by itself, which only empties the cache. If a recovery loses the very metadata entry that crossed it, the number may stay the same. `Repair` stores the counts then.
