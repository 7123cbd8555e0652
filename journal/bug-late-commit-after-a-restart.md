# No commit within 3 s of a restart beside a dead node

**Found by** the simulator, in 3 of 20,000 seeds: 203008737, 203106728 and 203108991. None had a loss or a wrong answer.

**Causes.** Traces of all requests at e734bdac showed three.

| cause | seeds | fix | test |
| --- | --- | --- | --- |
| A round of a client's search that began at the dead node tried the next one, but did not follow its redirect. The rounds of an almost idle client are 0.3 to 0.8 s apart, and it lost 1.0 and 0.35 s. | the first two | That redirect is followed at once, so a round has up to three pings in sequence instead of two. | `TestSearchRoundFollowsARedirectAfterARefusedConnection` |
| A recovery left the metadata group two replicas, one on a draining node. With two active nodes, placement moved that replica instead of adding a third, although the drain could not finish. The death of one member then stopped the cluster until it returned. | the third | A group with fewer than three replicas always gains one first. | `TestGroupWithTooFewReplicasKeepsADrainingMember` |
| The check was wrong. With a retention of 50 ms and syncs of 20 ms, each of its [five split transactions](bug-test-restart-probe-outlasts-its-snapshot.md) takes 110 ms, and often ends with a correct `ErrTxnTooOld`. It then discarded those that had committed. The second seed reported "no commit" after 6 commits on all shards. | the first two | It repeats only the transaction that expired. All five must still commit within the same 3 s. | the measurement below |

Both tests fail without their fixes. `TestCommitOfAllShardsFollowsARestartInTime` runs the three seeds and forces the restart, but any change of a message alters their schedules.
`TestCommitFollowsARestartAfterARecoveryBesideADrainingMetadataMember` therefore scripts the third, and fails without the fix of placement.

**Measured** with 600 seeds of a patched simulator that always has those settings, 4 shards and latencies up to 5 ms, on about 545 restarts:

| build | failed seeds | median, s | p99, s | maximum, s |
| --- | --- | --- | --- | --- |
| before | 8 | 1.17 | 3.08 | 3.69 |
| with the fixes of the search and of placement | 7 | 1.12 | 3.02 | 3.69 |
| also with that of the check | 0 | 0.99 | 2.00 | 2.42 |

The check was thus the main cause of the failures.

**Wrong guess.** One cause for all three seeds, the [longer commit path](cost-of-version-5.md). That can only have made the expiry more frequent.

**Limit.** If a recovery leaves the metadata group two replicas and the only other node is draining, it has no third until a node joins.
`status` [reports that](bug-status-hides-missing-replicas.md). The check first skipped the restart in that state, which a review showed to hide the bug of placement too. It now adds a node,
waits for three replicas in every group, and then restarts (`TestCommitFollowsARestartOnceANodeReplacesADrainingOne`). It repeats an expired transaction only at the shortest retention.

**A later failure of the same check.** Of 10,000 seeds from 204000000, seed 204007673 failed, and none had a loss or a wrong answer. Its client's map had five nodes, of which four had been removed, and the check killed the fifth.
The client had been idle since before it could learn of the new nodes, which is the [documented limit](../docs/client.md) of a client without a valid endpoint. The cluster served. The check was left unchanged.

## A shard that is damaged on all nodes

At 8e9cfd91, seed 209007703 was the only failure among 10,000. All three replicas of a shard were damaged, and one node died. The two others did not demote it, so the shard waited for that node after a restart.
The checker reported no loss or wrong answer. No fix was attempted, and only that seed shows it.
