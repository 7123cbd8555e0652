# A removed replica was refused as a source of unchanged keys (two cases open)

**Found by** an independent tester (a model) of the storage, as a gap in [bug-only-copy-on-removed-replica.md](bug-only-copy-on-removed-replica.md).

**Symptom.** A shard had no write after node 3 was stopped and drained. Its members took a checkpoint and were then all damaged.
The shard stayed stopped, although node 3 had every key.

| cause | fix |
| --- | --- |
| A checkpoint marked its changes with its own index, which followed the removal. | Versions of keys get the index of the last entry that wrote a key (`WriteCounter`). |
| The removed replica had not stored the commit index of its last entry, and nothing sent it one. | A record response names the source's last entry. The leader's next requests name a committed entry at or below it, which `adoptCommit` commits if the terms match. |

**Safety.** A checkpoint directly after the last write would have stored the same index, and a checkpoint may follow any entry. `findCurrentEnd` is unchanged.
The commit follows from Raft's log matching. If the leader has truncated the entry, it is committed if it has the term of the base, because one leader appended both.
That argument [overlooked forks](bug-removed-replica-commits-a-fork.md), so the entries' checksums must now agree too.
No stored format has changed, and the messages use existing fields.

**Failed attempt.** The first fix alone passed its unit test, and the tester's script failed 2 of 2 runs. A trace showed `commit=32 last=33` on node 3, and changes at index 33.
With both fixes, the script passed 6 of 6 runs. 400 simulator seeds passed, though few seeds reach an assembly.

**Rejected without measurement.** An index for each written key would split the change map at nearly every write.
Saving the commit index of each idle replica would add syncs to healthy groups, with too little time left to test their effect.

**Cost.** One increment per written key, and one interface call per entry. Not measured.

**Open.** Both cases are outages, with expected-failure tests.

- A write of another key after the removal, in the same checkpoint, still makes the earlier writes count as changed: `TestRemovedReplicaSuppliesValueThatSharesACheckpointWithALaterWrite`.
  Two more designs were rejected without being built. Exact indexes for the last 128 writes would copy each key on the apply path, and fail once more writes follow.
  The leader could send the missing entries to the removed replica, but that has been down throughout, or it would have been deleted, so the log has usually released them.
- The leader has released the last entries of a removed follower, and [their checksums](bug-removed-replica-commits-a-fork.md): `TestRemovedFollowerSuppliesValueOfItsLastEntryAfterLogTruncation`.

**A removed leader** has the last committed entry of its term. From cluster version 5 on, a checkpoint therefore keeps the checksums of the last 16 entries of 8 terms (`term_ends.go`), about 600 bytes, which each chunk of a snapshot repeats.
`TestRemovedLeaderSuppliesValueOfItsLastEntryAfterLogTruncation` was an expected failure before. It still fails at version 4, or after 8 more terms.

**Tests.** `TestRemovedReplicaSuppliesValueThatWasCheckpointedAfterItsRemoval` and `TestCheckpointRecordsTheIndexOfTheLastWrite` fail without the first fix,
and `TestRemovedReplicaSuppliesValueOfItsLastEntry` without the second.
`TestRemovedReplicaThatLacksOnlyTheLastWriteIsNoSourceForIt` and `TestRemovedReplicaAppliesNoOverwrittenEntry` guard against stale and uncommitted values.
