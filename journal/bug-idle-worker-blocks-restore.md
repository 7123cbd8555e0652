# An idle worker made `restore` refuse a new cluster

- Found by an independent tester (a model) of the operator's tools. It is a regression since 2bce71a: `restore` failed with `the cluster is not empty: it holds key "mail/v{p}"`.
- Cause: every discovery stored its marker, also for a queue without a key.
- Fix: the discovery stores the marker only if it finds a counter. Otherwise the first operation that takes or counts a job starts another discovery, which stores it.
- The search for a counter of partition 0 uses `SkipLocked`, since a plain scan would let any tenant's lock delay the discovery. If it misses all counters of a busy queue, the next job causes the marker.
- Rejected: storing only the marker at the first job. It would assert the result of a scan that may be arbitrarily old.
- Cost: one scan with a limit of 1 per discovery that finds no counter above partition 0, and one more discovery per `Queue` that started on an empty queue.
- Tests: `TestDiscoveryMarkerFollowsTheFirstJob`, which failed before the fix. The setup of `countOneJobInOutage` relied on the marker of an empty queue, and now enqueues a job of another tenant first. Its checks are unchanged.
