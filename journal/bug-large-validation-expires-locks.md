# A transaction with a large read set aborted itself

- Found by an independent tester (a model) of transactions: on an idle cluster, 10 of 10 commits with 400,000 read keys were aborted.
- Cause: all `Validate` requests were encoded and sent in one callback, and the heartbeats waited behind them for longer than the TTL of 50 ms.
- Fix: a commit has about 1 MiB of them in flight, and its adaptive TTL grows with their size, as it does with that of the writes.
- Cost: a larger read set needs a round trip for each MiB, and the locks of a client that stops during it last for up to 2 s.
- Test: `TestLargeValidationLeavesRoomForHeartbeats`.
