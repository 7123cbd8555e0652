# The budgets of a node add up to more than its memory limit

**Found by** an independent tester (a model) of the versioned store: 32 concurrent transactions of 9 MiB took nodes of 256 MiB to 337 MiB.

**Cause.** A profile showed 176 MiB in use against a soft limit of 128: 44 of versions, 42 of checkpoint batches, and the rest in locks, frames, the log and compactions.
The caches had their full fractions of the limit, although the copies of one transaction do not shrink with it.

**Fix.** The first 128 MiB of a limit below 1 GiB size no cache, and the margin is at least 96 MiB. A store that is far above its share evicts at the end of its checkpoint, instead of at its next writes.
Those transactions then peaked at 194 to 221 MiB, and scans of 1 MiB values at 185 MiB.

**Cost.** At 256 MiB, Pebble has 37 MiB instead of 64, and versions 27 instead of 48. From 1 GiB nothing changes. Throughput was not measured.

**Several loads at once.** These are the budgets within the Go runtime's part, in MiB. Each bounds one kind of load, and their sum does not fit.

| budget | at 256 MiB | at 4 GiB |
| --- | --- | --- |
| versions | 27 | 1,728 |
| small and large locks, without overdrafts | 32 | 512 |
| reads of the disk | 16 | 256 |
| watches | 32 | 512 |
| waiting requests | 16 | 256 |
| queues | 16 | 256 |
| delegate and its results | 32 | 80 |
| incomplete frames, unhandled frames, unsent responses | 88 | 640 |
| gateway | 104 | 1,088 |
| sum | 363 | 5,328 |
| soft limit of the runtime | 123 | 2,944 |

With gateway commits and watches beside overwrites of 9 MiB, the peak was 341 to 553 MiB, and still 287 MiB once [large entries](bug-large-entries-exceed-memory-limit.md) were bounded.
Fixed shares that fit would cut the capacities of a small node to a third. Instead, `heaplimit.ScaleLimit` shrinks the budgets for large work, watches and versions together, to at least a quarter,
while collections find more than 3/4 of the soft limit live. That load now peaks at 195 to 243 MiB.

Under such a load, watches are refused earlier and the cache is smaller. This is feedback and no proof: memory that was granted before the heap filled stays in use, and the budgets for small requests do not shrink.

**Tests.** `TestLargestTransactionsStayNearTheMemoryLimit` failed with `the process has used 258 MiB, expected at most 256 MiB`, and `TestMixedLoadsStayWithinTheMemoryLimit` with 287 MiB.

**On a busy machine.** At a load average above 500 on 32 CPUs, `TestMixedLoadsWithReadsStayWithinTheMemoryLimit` measured 274 MiB under a limit of 256 MiB. The scale follows
the live heap, which is known only after a collection, so it is no bound; late collections are the likely cause. At a load average near 140, the mixed load without reads measured just over 256 MiB, and the follower
that catches up 268 MiB. Most of that had [another cause](bug-slow-follower-exceeds-memory-limit.md).
