# A follower beside full peers appended until its log blocked

**Found by** the developers, by [reasoning about full disks](full-disk.md).

**How it showed.** In a test, a follower with 4 KiB of free space appended 14 KiB. On a real disk, that write blocks the log of all groups of the node, which stayed a voter for a minute.

**Cause.** A replica counted as failed only beside a majority above its reserve, although the admission already ignored it below 6 MiB.

**Fix.** Below 4 MiB, it counts as failed beside any majority that can write, and is demoted. A learner also refuses an append that would take it below 4 MiB.

**Rejected.** Refusing entries from 16 or 6 MiB down. The entries carry the watermarks that free the follower's space, a compaction may take the disk to 6 MiB for a moment, and a replica
that falls behind needs a snapshot, which must fit beside its old data. At 4 MiB, the only alternative is to block.

**What remains.** Such a replica frees nothing by itself. Its shards continue on the others until it gets space, an empty directory or a replacement.

**Tests.** `TestFollowerBesideFullPeersAppendsNoMoreThanItsFreeSpace`, `TestVoterWithoutRoomForItsLogIsDemotedBesideFullPeers` and `TestExhaustedReplicaBesideFullPeersAcceptsEntriesThatFit`.

**Cost.** After the demotion, a group of three needs both other nodes.
