# Deleted values kept their disk space

**Found** by an independent tester (a model) of the versioned store: 875 of 906 MiB of tables remained 6 minutes after 100,000 values of 10 KB were deleted.
[mass-deletion.md](mass-deletion.md) had already recorded that fewer than 16,384 deletions free nothing on an idle shard.

**Causes.** Pebble compacts a table of deletions without further writes only if the tables below it are at most 40 times as large. A store asked for a checkpoint only
after 16,384 deletions, and did not count those of keys that had just been overwritten.

**Fix.** The engine examines each table above the last level once, 10 s or more after it appears, and again after a restart. It looks up at most 4,096 of the table's deletions and adds up what
they hide. If that exceeds 1/16 of the tables in their range, it compacts the range, one table of the last level at a time, which [does not bound](full-disk.md) the space that it needs. It waits while a snapshot transfer has a view open.
`DeleteSized` was rejected: a stored tombstone or a small overwrite loses the size of the large value below it.

A store that has had any deletion asks for a checkpoint once all its writes have expired, or else after 30 rises of the safe point. The first version had only the second rule, and
returned nothing of 300 values of 1 MB, because the safe point of an idle cluster stops rising.

**Result.** The tables of the first case were empty 40 s after the deletion, also with an overwrite before each deletion.

**Cost.** A replica with few writes and some deletions takes a checkpoint at most every 10 s. Such a compaction rewrites up to 16 bytes per deleted byte, and runs at most a third of the time.
Deletions that hide less than 1/16 of their range wait for more deletions or for an ordinary compaction. The effect on throughput was not measured.

**Tests.** `internal/engine/pebble_reclaim_test.go` and `TestFewDeletionsAreRemovedFromTheEngine` in `internal/mvcc`.
