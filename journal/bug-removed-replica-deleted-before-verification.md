# A removed replica deleted the last readable copy, because no member had found its damage yet

**Found by** an independent tester (a model) who followed up a limit of [an earlier fix](bug-only-copy-on-removed-replica.md).

**Symptom.** A stopped node was drained. The tables of all three members were overwritten between two scrubs. The node returned and deleted its replica within 10 s, and 10 of 10 sampled keys were unreadable for good.

**Cause.** A member that reported no damage counted as intact, although it might have read nothing for 10 minutes or more.

| path | fix |
| --- | --- |
| The removed replica deleted itself once all desired nodes had confirmed its removal. | A member confirms only after `Engine.VerifySpace`, begun after the first probe from that run of the replica, has found no damage. |
| If its node was desired again, the leader's first message to the next incarnation deleted it. | The node drops such messages and probes their sender, until a member has confirmed the removal in that way. |
| The scrub read through the page cache, which hides damage on the device. | On Linux, it and the verification first evict the table's pages. |

No format or message has changed. A member of an earlier release confirms at once, as before. The verification writes nothing, so it works on a full disk.

**Rejected.** One designated member would read a third as much. But nodes with different maps may each designate another, and its result may be days old when the last member returns and confirms.

**Cost.** Each removal makes each member read that shard once, one shard at a time, below 100 MiB/s per node. The removed replica keeps its disk space until the next probe after that, and the rebuild of a replica on
the same node starts later by the leader's verification. Each scrub reads from the device, and a table is uncached until the scrub has read it again.

**Limits.** Damage that follows the verification is not covered, as for any deletion. For a vote request to the next incarnation, or a message of a later generation, see [a later fix](bug-later-generation-deletes-an-unverified-replica.md). On macOS, the reads may come from the cache.

**Tests.** `TestRemovedReplicaOutlastsDamageThatNoMemberHasFound`, `TestRestartedRemovedReplicaGetsANewVerification` and `TestReplicaThatIsAddedAgainOutlastsDamageThatNoMemberHasFound` failed with `no replica serves group 0`.
`TestVerificationReadsACachedTableFromTheDevice` read 0 bytes without the eviction. `TestVerifySpaceFindsDamageThatFollowsTheScrub` covers the engine.
