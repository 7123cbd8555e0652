# The entries for a slow follower had no memory budget

**Found** by measuring the known issue that [transactions of 9 MiB exceed a limit of 256 MiB](bug-budgets-exceed-memory-limit.md) on a busy machine.

**How it showed.** The five tests of that workload ran at once on 4 CPUs of a busy machine, with `GOMAXPROCS=32`, so 15 nodes shared them. Nodes peaked at up to 389 MiB, and
7 of the 15 were above the limit. The executable took 26 MiB and Pebble's memory outside the Go heap at most 24. The rest was the Go heap.

**Causes.** The guess had been late collections. That was the smaller cause.

- The worst heap profile had 114 MiB in the log's queue and 72 MiB of frames, on a follower. The budget for prewrites in transit ends with the commit, which
  needs only a majority, and Raft's limit of one large entry in flight is for each group. A slow follower could therefore hold an entry of each of its groups, and a leader a frame for each.
- The log's queue and each follower's frame were copies of the entry. The queue was one buffer that grew by reallocation.
- A mark phase took up to 900 ms, in which the heap grew by over 100 MB: with the frames of prewrites that the leader then dropped, with entries, checkpoints and compactions.

**Fix.** A node drops the appends that it has no memory to receive or to queue for a peer, which Raft takes for a loss. The group's later appends are dropped too until there
is room, since a rejection would make the leader resend at each heartbeat. The log's queue and the frames refer to a large entry instead of copying it.
Above the soft limit, a client's large frame and the checkpoint of a large entry wait for a collection. From 5/4 of it, so do other frames and table blocks of 128 KiB or more.

**Measured.** The highest peak of any node, in MiB, with all five tests at once on 4 CPUs:

| load | before, `GOMAXPROCS=32`, 1 run with a heap profiler | after, `GOMAXPROCS=32`, 8 runs | after, `GOMAXPROCS=4`, 4 runs |
| --- | --- | --- | --- |
| largest transactions | 260 | 198 | 173 |
| the same, of small values | 231 | 196 | 177 |
| a follower that catches up | 389 | 211 | 186 |
| beside gateway commits and watches | 256 | 222 | 188 |
| beside those and 200 readers | 328 | 256 | 204 |

The first four are plain tests now.

With the readers, the heap still grew by 91 MB in one mark phase of 466 ms, which [a later fix](bug-catching-up-exceeds-the-memory-limit.md) reduced.
The budget for unsent appends is for each peer, and only clusters of three nodes were measured.

**Cost.** A dropped append is sent again after the next heartbeat. Each append takes two atomic counters and one more mutex; that was not measured. A wait for a collection delays the heartbeats on its connection.

**Attempts that were not enough.** In the same setup, the highest peak was 278 MiB with only the follower's budget and the log's queue (1 run), 283 MiB with the changes to the transport as well (6 runs),
and 281 MiB with the wait of the checkpoint (3 runs).

**Tests.** Without their fixes, these failed with:

| test | message |
| --- | --- |
| `TestFollowerWithASlowLogBoundsItsUnsyncedEntries` | `"33554432" is not less than or equal to "8388608"` |
| `TestNodeBoundsTheLargeAppendsForASlowPeer` | `"25166072" is not less than "9437184"` |
| `TestAppendDoesNotCopyLargeParts` | `"15955936" is not less than "1048576"` |
| `TestFrameOfALargeEntrySharesItsData` | `"10500168" is not less than "5242880"` |
| `TestLargeFrameOfAClientWaitsForACollectionAboveTheMemoryLimit` | `"0" is not greater than "0"` |
