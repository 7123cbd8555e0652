# Deletions beside a pinned snapshot used memory without bound

**Found by** an independent tester (a model) of the operator's tools. While an open Go transaction or a slow backup pinned the safe point, the memory for versions grew
with the write load and passed `--memory-limit`.

**Cause.** Tombstones have their own two queues of segments, and the store freed only the oldest segment of each, once it had expired or was clean. Under a pin nothing expires, and
every checkpoint may defer the same unexpired tombstone, which then stays dirty. One such tombstone thus retained all later segments: the garbage of keys that were written again, and clean
tombstones. Neither counts toward `IsFull`, so nothing stopped the growth.

**Fix.** Under memory pressure, a queue of tombstones is treated like that of values once its garbage and clean items exceed 1/16 of the store's share, one segment, and half of its dirty bytes.
Its oldest segment is swept, or requeued if it is frozen or mostly dirty. Below that threshold, segments still expire whole.

The list of undo runs, which every manifest repeats, also grew by one entry per checkpoint under a pin. Above 256 entries, short runs are now merged. The format is unchanged.

Three nodes with 256 MiB and a budget of 27 MiB ran puts and deletions of 500 keys of 1,000 bytes beside an open transaction. After a minute, versions took 97 to 99 MiB before the fix, and the
write rate had fallen from 6,400 to 1,700 per second. With the fix they took 27 MiB at 6,400 per second, and the snapshot had its original contents.
On one node with 100 such keys, versions took 202 MiB and the process 249 MiB after four minutes, and versions were still growing. With the fix, they took 27 and 143 MiB.

**Wrong guess.** The first attempts used overwrites, a queue, and deletions among 500,000 keys. None grew within a minute: overwrites leave no tombstone, and many distinct deletions usually exhaust a checkpoint's
allowance for deferral, so that the oldest are written back.

**Cost.** A merged undo run leaves the disk with its newest record, so after a long pin some expired versions stay there longer.

**Tests.** `TestDeletionsStayNearLimitWithPinnedSafePoint`, `TestManifestStaysSmallWithPinnedSafePoint`.
