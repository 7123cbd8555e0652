# A restored leader commits a fork

**Found by** an independent tester (a model) of suspected bugs, with one node in a QEMU virtual machine.

**How it showed.** One of three nodes was stopped. The leader was restored a fraction of a second after its snapshot, in which time it had acknowledged a write. It acknowledged
three more. Reads then missed 2 of the 4, depending on which replica led, while `status` said healthy.

**Cause.** Checksums were compared only across terms. The follower took the new entries for those that it had under the same term and index, and acknowledged them.
The leader ignored an acknowledgement beyond its log.

**Fix.** [Followers prove the rollback](leader-rollback.md), and the leader yields. Letting the follower yield, as across terms, would discard acknowledged entries.

**Found on the way.** A delayed response to the original counted for the restored leader's own entry, or made Raft panic with `slice bounds out of range` for a round that the leader had not started.
A follower that had restarted showed its entries only in its rejoin request, which nobody compared.

**Tests.** `TestRestoredLeaderCommitsNoFork`, `TestFollowerAppendsNothingToAForkedEntry`, `TestRestoredLeaderCountsNoResponseToItsOriginal`, `TestRestoredLeaderYieldsToARejoiningFollower`
and `TestInstantRestoreUnderLoadKeepsTheHistorySerializable` failed before. The existing tests had let 2 s pass before each restore.

**Cost.** The checksums of 16 entries in each append and response.
