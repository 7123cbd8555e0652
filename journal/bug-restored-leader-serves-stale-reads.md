# A restored leader serves stale reads

**Found by** an independent tester (a model) of suspected bugs, with one node in a QEMU virtual machine, and in 3 of 6,000 simulator seeds.

**How it showed.** All nodes ran. After the restore of a shard's leader, new transactions and the node's own gateway read the value from before an acknowledged write, until the followers elected a leader.

**Cause.** A lease is a range of timestamps that only a successor ends. The forgotten commit lies within that range, and the leader answered without a peer.

**Failed attempt.** Unreleased work put the oracle's time into each read. A read that had been delayed since the snapshot showed no lost time, and was answered. No rule without a peer can work: the leader has the same
state and input with and without the restore.

**Fix.** Each read, scan, validation and failed condition waits for [a round of heartbeats](leader-rollback.md) that began after its arrival. The same cause let a restored leader commit below a read that it had forgotten,
which the followers now refuse. One round releases many reads at once, so they check again that their connection has room.

**Tests.** `TestRestoredLeaderServesNoStaleRead`, whose requests carry no time, `TestRestoredLeaderCommitsNothingBelowAForgottenRead`, `TestRestoredLeaderConfirmsNoReadAfterAForgottenWrite` and
`TestRestoredLeaderConfirmsNoReadBeforeAForgottenCommit` failed before. The script `read_confirmation` covers the shard alone.

**Cost.** One round trip per read, and no read without a quorum. [leader-rollback.md](leader-rollback.md#cost) has the figures.
