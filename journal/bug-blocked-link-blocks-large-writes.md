# One blocked link made the leaders of other shards refuse large writes

- Found by an independent tester (a model) of the core, as a lead from the [hung follower](bug-hung-follower-blocks-large-writes.md).
- Symptom: nodes 1 and 2 had 4 GiB, and node 3 had 256 MiB. The link of nodes 1 and 3 was blocked between `Prepare` and `Commit` of 11 to 15 transactions of 100,000 keys. 20 s later there was no lock, but 7 of 12 puts of 20 kB failed, in 4 of 6 runs. With 256 MiB on every node, none failed in 4 runs: one leader admits less than a follower's threshold then.
- Cause: node 3 could not receive the commits of node 1's shards, and kept reporting its shortage to node 2.
- Fix: the locks of a replica do not count once it has applied nothing for 10 s while it lagged or had no leader.
- Rejected by reasoning: reporting no shortage at all, as for hung storage. One shard without a quorum would then remove the protection of a node whose other replicas still apply entries.
- Cost: large writes are still refused for those 10 s. Afterward the node may hold those locks in addition to its usual threshold.
- Also seen, before and after the fix: the report is too late for a burst of concurrent prewrites. Node 3 peaked at 539 to 836 MiB beside nodes of 4 GiB, and at 240 to 350 MiB with equal limits.
- Test: `TestLocksBehindABlockedLinkDoNotCountTowardAMemoryShortage` failed without the fix. On real processes, no put failed in 6 runs.
