# On btrfs, or after a sparse copy, the ballast returned no space

**Found by** an independent tester (a model) of storage.

**How it showed.** After another program had filled the disk, the node truncated its ballast, gained nothing, and blocked.

**Cause.** btrfs frees only whole extents, and the ballast was one. A copy with holes had the right size, so it was never allocated again.

**Fix.** The ballast is allocated in steps of 1 MiB, only its allocated blocks count as free, and a start replaces one that has holes.

**Test.** `TestSparseBallastIsAllocatedAgain`. The extents need btrfs, so only the tester's scenario checked them.

**Limit.** On btrfs, a ballast of an earlier release keeps its large extents until it is deleted.
