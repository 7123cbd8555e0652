# One damaged footer kept an only replica from opening

**Found by** a developer, as the limit of the fix in [bug-damaged-deferred-block.md](bug-damaged-deferred-block.md).

**Symptom.** After one bad sector in the footer or index of a table with deferred blocks, the shard served no key.

**Cause.** Any key may be in any deferred block, so a replica needs them all. Such damage makes the whole table unreadable, and the parity rebuilt at most four blocks.

**Fix.** A checkpoint stores each block under two first bytes, and so in two tables (`engine.DuplicatedKey`), and their number in a third. That replaces the parity, which no release has written.
A reader uses a copy only after damage, which the engine still records. The keys contain the checkpoint's number, and the reader needs exactly the stored number of blocks, so it
can neither use an earlier block nor omit one. Otherwise it does not open. A checkpoint of an earlier version has no copies until its replica takes the next one.

**Rejected**, without being built:

- The previous checkpoint and the log: a checkpoint overwrites the data keys of the previous one, and the log is then released.
- Reading data blocks without the index: Pebble's blocks have no length prefix, a sector can span the index and the last data block, and a missing table stays lost.
- Four tables and a fifth with their parity would add 25% instead of 100%, but need a second layout of the blocks beside that of existing checkpoints.
- Copies only in a group with one voter: a group that has just shrunk would have none.

**Cost.** A checkpoint's batch, and a snapshot, grow by the deferred blocks: up to 24 MiB, plus the items whose write-back is postponed. One node with 8 shards, on 3 CPUs of a busy machine, two runs each:

| workload | | bytes written, MB | txn/s | peak RSS, MiB | tables, MiB |
| --- | --- | --- | --- | --- | --- |
| `bench jobqueue --rate 10000 --duration 30s --backlog 100000`, `--memory-limit 512MiB` | before | 2,815, 3,036 | 7,362, 7,391 | 405, 418 | 115, 114 |
| | after | 3,197, 3,152 | 6,713, 7,551 | 416, 401 | 120, 126 |
| `bench load --keys 2000000`, `--memory-limit 1GiB` | before | 759, 769 | 170, 189 | 665, 675 | 207, 216 |
| | after | 818, 833 | 181, 183 | 668, 670 | 217, 229 |

The node writes about 8% more. These runs are too noisy to show a change in throughput.

**Tests.** `TestStoreOpensWithoutTheTableOfItsDeferredBlocks`, and `TestOnlyReplicaServesWithoutTheTablesOfItsDeferredBlocks` on a real node, which failed with `no leader of shard 1`.
`TestUnrecoverableDeferredBlockInterruptsOpen` now damages both copies, or a block and the count. `TestCopiesOfAnEarlierCheckpointReplaceNoDeferredBlock` guards against old values.

The last 512 bytes of each of a node's 28 tables were also zeroed in turn. The node accepted a write each time. A full scan was unchanged for 25 tables, and ended with an error after
a correct prefix for the 3 tables of data keys. It was also unchanged after a `kill -9` that left 8 MiB of deferred blocks, for each table of the blocks, their copies and their count.

**Wrong guess.** The first test on a real node passed without the fix: its checkpoints were so small that the parity covered all of their blocks.
