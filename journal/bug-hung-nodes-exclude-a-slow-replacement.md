# Two hung nodes kept all snapshots from a replacement that was slow itself

- Found by an independent tester (a model) of [an earlier fix](bug-hung-disk-holds-snapshot-slots.md), and listed as a known issue since.
- Cause: slow nodes share 3 of a sender's 4 slots, and two hung nodes took each of them again after its timeout.
- Fix: the only transfer to a node may use 4 spare slots. It takes 7 hung receivers of one sender to exclude a slow node, and a node that is not slow still gets the last slot.
- Rejected by reasoning: always admitting the first transfer to a node, which leaves the sender's memory without a bound.
- Cost: a node sends up to 8 snapshots at a time if they go to different nodes, with up to 4 MiB in flight each. They share the same 128 MiB/s.
- Test: `TestSlowReplacementOfTwoHungNodesGetsASnapshotSlot` now starts the move at six phases of the timeout, since one phase passed by chance. It failed before.
