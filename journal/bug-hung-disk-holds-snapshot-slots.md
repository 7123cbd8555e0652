# A node with a hung disk held all snapshot slots of a leader

- Found by an independent tester (a model) of the core. One disk was frozen under writes until its node needed snapshots. `node remove` of that node then timed out with 17 of 32 shards left, because its replacement got no snapshot.
- Cause: the node accepted four snapshots, whose writes never returned. The sender ended a transfer only if the peer stopped answering heartbeats.
- Fix: a transfer ends after 30 s without an acknowledgement. The receiver keeps the slot of an aborted transfer until its write returns, so after four hung writes it refuses each repetition at once.
- Cost: a snapshot starts again if one write of the receiver takes over 30 s.
- Test: `TestHungReceiverDoesNotKeepTheSendersSnapshotSlots` failed before the fix. In three runs of the tester's script, the removal now takes 10 to 13 s.
