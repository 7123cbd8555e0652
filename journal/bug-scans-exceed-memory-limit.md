# Scans of large values took a node to nine times its memory limit

**Found by** an independent tester (a model) of the versioned store. 64 readers scanned values of 1 MiB with `Limit: 1, KeysOnly`, and nodes of 256 MiB reached 1,050 MiB. 256 readers reached 2,320 MiB.

**Cause.** Each leader ran up to 64 reads of the disk, of up to 2 MiB each. The limit of 64 MiB on watches was likewise per leader.

**Fix.** The reads of a node share slots of 2 MiB, which leaders get in turn. Watches and their sessions share a budget of the node.
The slots alone left peaks of 385 to 466 MiB, most of it [garbage](bug-garbage-exceeds-memory-limit.md). With both fixes, the peaks of three nodes were 255 to 296 MiB.

**Cost.** A node runs 8 concurrent reads of the disk at 256 MiB and 128 at 4 GiB, however small the values are. A keys-only scan still reads the values.

**Tests.** `TestPreloadsOfAllLeadersShareTheSlotsOfTheNode`, `TestWatchesOfAllLeadersShareTheBudgetOfTheNode`, `TestScansOfLargeValuesStayNearTheMemoryLimit`.
