# A damaged table could crash a node that checked the size of a read

- Found by an independent tester (a model), from the code. It was not shown on real processes.
- Cause: above the heap limit, `Shard.CanServe` measures a read whose keys are all cached. `Get` of an absent key may evict a later key of that read, which is then loaded from the engine. `guardedMachine.CanServe` did not catch the `DamageError` of that load.
- Evidence: the same calls on a store of 256 KiB read the engine in 172 of 8,869 trials, with an absent key followed by all cached keys. With only the lowest cached key, on a store of 64 KiB, none of 3,999 did.
- Fix: `CanServe` is guarded like `HandleCall`, so the replica redirects the request and is repaired. `NeedsCheckpoint` and `IsFull` read only counters.
- Cost: one more deferred call per request, which was not measured.
- Test: `TestDamageInCanServeRedirectsTheCallAndRepairsTheReplica` panicked before the fix.
