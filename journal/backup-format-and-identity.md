# The format of a backup, and the identity of a stream

## Problem

Expiries need format 2, which the previous release refuses. A cluster that returned to that release could not have restored a backup from the time of its upgrade.

| option | verdict |
| --- | --- |
| Format 2 only if a key has an expiry. | The version precedes the keys, and a stream cannot seek. Job records of version 6 would also reach an old cluster unnoticed. |
| Chosen: the format follows the cluster version, which the backup asks for after it has its snapshot. | A version only rises, so format 1 has nothing of version 6. |

A restore of format 2 into a cluster below version 6 would fail at its first expiry, with the cluster closed. It is now refused before any change.

## Streams

The checksum of a file is its identity in a rerun. A stream has only the checksum of its first two frames: the snapshot timestamp, the second of its creation, and one block, which is
empty for an empty shard. Two new clusters can agree in all three, and a rerun would then mix their keys.

A random ID in the header would need a new format. The first block is instead a skippable zstd frame of random bytes, which the release reads as a block without entries.
Streams of backups from earlier releases keep the weaker identity.

## Expiries in a rerun

A rerun skips a key that has the backup's value, to save disk space. A read does not return the expiry. Only a recovery can bring back a key that this restore has not written.

| option | verdict |
| --- | --- |
| Return the expiry with each read. | A field on the path of every transaction, for a rare rerun. |
| Scan instead. | With another shard count, the keys of a batch are sparse in their shard, so it reads many times as much. |
| Rewrite the entries that have an expiry. | Misses a stored expiry that the backup lacks, and costs space in every rerun. |
| Chosen: skip nothing on a cluster of version 6 that has been recovered. | Exact. Only such a rerun needs more space. |
