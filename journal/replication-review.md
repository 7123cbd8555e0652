# Review of replication after e702103

## Problem

The [restart marker](restart-marker.md), [joint consensus](joint-consensus.md), the [leader that does not wait for its sync](leader-sync.md),
the [repair of damaged tables](table-damage.md) and [streamed snapshots](snapshot-transfer.md) were written at the same time. A reviewer who
wrote none of them read them for their interactions. The review found three bugs, and no lost write or diverged replica.

## Bugs

All three were found by reading, and each test failed before its fix. Simulator seeds 21,000,001 to 21,010,000 passed with all three present.

| bug | effect | fix | test |
| --- | --- | --- | --- |
| Damage stops a state machine while its replica still leads in Raft. Pending `ConfirmLeadership` callbacks then ran after `StopLeading`. | A shard could answer a status or lock query from a half-applied entry, after it had refused that request. The test shows the callback; no wrong answer at a client was reproduced. | They run only while the state machine is open. | `TestDamagedLeaderDropsPendingConfirmations` |
| The marker recorded a snapshot only after the engine's flush. | A process that stopped in between left a disk ahead of its marker. With another node dead, **the shard waited for an operator**. | The marker records it before the write, as for a log record. | `TestReplicaResumesAfterAKillDuringSnapshotInstallation` |
| A reader that began before `DropSpace` could report damage after it, and nothing removed that report. | Damage lifts the write stall, so level 0 had no bound until the next restart. | Only a damaged space that still has tables lifts it. | `TestDamageInDroppedSpaceKeepsWriteStallEnabled` |

## Random tests of the interactions

The dense fault tests of `multiraft` had no slow syncs and no damage. These are in `combined_faults_test.go`. They ran after the first two fixes, and found nothing more.

| test | requires | seeds passed |
| --- | --- | --- |
| `TestMovesUnderSlowSyncsAndDiskLosses` | Convergence with every value. One node is both damaged and rolled back. | 1,000 |
| `TestMovesUnderSlowSyncsAndDamage` | The same, with damage on any node and no lost disk. | 1,000 |
| `TestKillsNeedNoOperatorWhileANodeIsDead` | No kill voids a marker. | 600 |
| `TestKillsNeedNoOperatorDuringAReplacement` | A dead node is replaced despite 60 kills of the others. | 2,000 |

The first version of the first two was one test, which failed about 37 of 400 seeds. The 9 reports that were read had two causes, both in the test. It left syncs of up to 2 s in place
while it waited for the preferred leader. It also damaged one node and rolled back another, which is two losses. The group then stopped, because the damaged leader alone had the
committed entries and sends no snapshot.

All tests of moves now also check that a majority of a deposed leader's voters never reports its term, which is how a client confirms the oracle. The check fails 20 of 40 seeds if
a leader names only itself, and 3 if it omits two voters. It did not detect a leader that names the voters of its last checkpoint, so it is weak evidence.
The argument is stronger: a change adds or removes one voter, so a majority of the new voters intersects every majority of the old.

After the fixes, simulator seeds 21,010,001 to 21,012,000 passed.

## Upgrade

Three nodes of e702103 loaded 300,000 keys, rebuilt a wiped node under the job queue's load, and were killed. A scan of all 349,963 keys had the same checksum before, after the upgrade,
after a restart while another node was dead, and after another rebuild. This was one run by hand.

## Suspicions that reading refuted

| suspicion | why it is safe |
| --- | --- |
| `ListSpaces` reads only the first key of each table, and would miss a space in a table of e702103. | That release already ended each table at the end of its space. |
| `DropSpace` excises, which ignores the Pebble snapshot of an outgoing transfer. | Closing the replica ends the transfer first, and the chunks of a running read are discarded. |
| A snapshot lets a stale marker reach a pending fence, since only appends are withheld. | A snapshot at that index follows the commit that raises the fence, so each of its chunks has the fence. |
| A repair returns a replica to an earlier configuration. | It keeps its commit index, and Raft does not campaign with an unapplied change. |
| A deposed leader acknowledges entries that it reported stable early. | Acknowledgements still wait for the replica's last sync. |

## Limits

Both were fixed later; see `bug-kill-voids-the-marker.md`. Each voids the marker of an intact disk, which is safe. It needs an operator only if another node dies before the replica has rejoined.

- A process is killed before the sync of a write that replaces uncommitted entries with entries of an earlier term. The marker's lower bound is then above its upper bound.
- A learner rejoins, the others commit the fence's entry, and a voter is killed before it has synced that entry. That voter may now be the leader.
