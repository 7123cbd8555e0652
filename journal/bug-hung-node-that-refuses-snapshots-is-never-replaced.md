# A node with a hung disk that needed over four snapshots was never replaced

- Found by an independent tester (a model) of replication. After 180 s at `--replace-after 20s`, the node kept all 9 replicas, and its vote in 5 of them.
- Cause: four hung transfers kept the receiver's slots, so it refused the other groups' snapshots. A leader counts a wait for a slot as progress, unless its own group's transfer has timed out.
- Fix: such a wait is no progress while the peer's node is blocked, which [a hung sync now causes](bug-hung-sync-is-reported-as-healthy.md). So does a write of a snapshot that hangs for 30 s, since a node that only needs snapshots may have no sync in progress.
- Cost: a node that is blocked for another cause while it waits for a snapshot also counts as stalled.
- Test: `TestHungReceiverIsStalledAndDemotedInEachGroup` failed before.
