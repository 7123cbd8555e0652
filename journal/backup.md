# Backup and restore

**Problem.** Copy one snapshot under load, and load it into a cluster of any shard count.

| question | options | choice and reason |
| --- | --- | --- |
| source | each replica's engine files; a transaction's scans | Scans. Engine files lack the write-back layer and the locks, and are tied to the shard count. |
| order | one merged scan; one scan per shard | Per shard. A merge runs on one goroutine, and restore has no use for a global order. A scan that fails continues after its last key. |
| checksum | one for the file; one per block; chained | Chained. A restore reads the file twice, so the second pass must check each block before it writes it, and independent checksums miss a lost or reordered block. |
| interrupted restore | delete what was written; record progress; write everything again | Write again, since puts are idempotent. A marker key names the backup, so that only the same file may continue. |
| two restores at once | ignore; fence | Fence. A paused run could resume after its rerun has finished, and overwrite the applications' writes. Each transaction reads the marker, which names the run. |

## Measurements

Three nodes and the client on 16 CPUs, `bench load` keys on 32 shards, restored to 12 shards. Other
work overloaded the machine (load average 40 to 150), so wall times are upper bounds and vary widely.
The client's CPU time was stable.

| run | 1 million keys (81 MB) | 10 million keys (814 MB) |
| --- | --- | --- |
| backup, 8 shards at once | 0.4, 0.4, 0.5 s | 8.2, 11.3, 10.8 s |
| backup, 1 shard at once | 2.3 s | 40.9 s |
| backup, one node killed after 0.3 s | 0.7 s | 21.2 s |
| verification alone | 0.16 s | 1.7 s |
| restore, 16 transactions at once | 1.4, 1.2, 3.3 s | 57.8, 56.0, 50.9 s |
| restore, 4 transactions at once | 5.1 s | not run |
| client CPU per key, backup | 1.9 to 2.1 µs | 1.7 to 1.8 µs |
| client CPU per key, restore | 2.4 to 2.8 µs | 2.5 to 2.7 µs |
| client's peak memory, backup and restore | not measured | 289 MB and 160 MB |

The restores used the backup during which a node was killed. At both sizes, a full scan of the restored
cluster had the same MD5 as one of the source. A backup that was paused for 20 s while every key was
overwritten, twice the version retention, still returned the old values.

The restore's client used about half a CPU, so the nodes or the machine limited it. They were not
profiled, and the batch size (512 KiB or 4,096 keys) was not tuned.

A pin lasts one hour at most. At the measured 0.9 to 1.2 million keys per second, 2 billion keys would
take 28 to 38 minutes, which leaves little margin.

## Speed of the first version

Three nodes and the client shared 16 CPUs of an AMD EPYC machine that other work had overloaded (load
average up to 150), so expect more from dedicated machines. The data came from `primakv bench load
--keys N` on 32 shards, and was restored to 12. Each cell is the range of three runs with the default flags.

| keys | file size | `backup` | `restore`, with verification |
| --- | --- | --- | --- |
| 1 million | 81 MB | 0.4 to 0.5 s | 1.2 to 3.3 s |
| 10 million | 814 MB | 8.2 to 11.3 s | 51 to 58 s |
