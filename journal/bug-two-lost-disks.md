# Two lost disks of one group

**Found by** a review (a model) of the journal's admitted limits, by reasoning. `TestTwoLostDisksDoNotResumeWithoutTheirWrites` now reproduces each case: node 1 stops, nodes 2 and 3 commit a write and lose their state, and all three start.

| nodes 2 and 3 return | result |
| --- | --- |
| both empty | The shard waits, and `recover` refuses without `--accept-data-loss`. An unfinished rebuild counts as empty too. |
| on old copies, or one empty and one on a copy | If nothing shows that the copies are old, the shard resumes without the write. Open. |

**Why no fix exists.** The write was on two disks, and both have lost it, so it can only be reported. Take the copies at the moment when node 1 stops.
Compare that with a run in which all three nodes lose power at that moment, nothing is written, and at most one disk is lost. All disks have the same bytes in both runs, and
no process has survived. The second run is within the fault model, and must resume without an operator. Any rule that stops the first also stops every cluster after a power loss.
A fence or another shard's records detect the copy where they exist. A restart marker [now does too](bug-elections-ignore-restart-markers.md), so the argument holds only once no marker survives.

**Partly applied transactions** after an accepted loss cannot be completed, because the writes were only in the lost entries. They cannot be undone on the other shards either, where later
transactions may have read them. They are [listed](bug-partial-transactions-go-unlisted.md) instead.

## After a reboot (fixed)

A reviewer (a model) objected that the argument needs every marker to be gone, and that only single nodes kept one [that outlasts a reboot](bug-stale-single-node-after-reboot.md).
On three processes whose runtime directory was deleted, with one copy and one empty disk, `get` returned the old value.

A replicated node now keeps a **commit marker** in `/var/tmp`: for each group, an entry that is committed and durable on that node. A start behind it makes the replica
[stale until it is trusted](bug-marker-forgets-a-stale-disk.md). The same run now waits, as does one with two copies, and serves after `recover --accept-data-loss`, also after another reboot. With both disks intact it returns the new value.

| rejected, by reasoning | why |
| --- | --- |
| Saving the restart marker itself | Its entries may be uncommitted, and fall. A saved value that lags would refute intact disks after a power loss. |
| The end of the log, as for a single node | It belongs to the node, so a second reboot could not tell which groups have caught up since. |
| A sync before each acknowledgement | Each commit would wait for the system disk. |

**Cost.** One background sync a second while a node commits, and a file of 20 bytes per group that outlasts its cluster. A deliberate restore of two directories needs `recover` also after a reboot.

**What remains** is the case of the proof: a machine that is restored as a whole, or a new one. The marker also misses a copy that lacks only the last 0.2 s before the end of the process, or 1.2 s before a power loss or a kill.

**Tests.** `TestTwoLostDisksDoNotResumeWithoutTheirWritesAfterAReboot` and `TestCommitMarkerRevealsOnlyAStaleDirectoryAfterAReboot`. A quarter of the simulator's crashes keep only this marker.

## A rule without evidence (tried, not shipped)

One case of the proof can be closed without a marker: a quorum could refuse an empty voter unless all but one of the voters are trusted. That is one term in `tally.isWon`.
With it, the case of one copy and one empty disk waited. The case of two copies still lost the write, as the proof requires.

The rule also stops the other run of the proof. The model needed an operator after two steps, a restart of one node and the loss of another's disk, and 19 scripted tests of `internal/multiraft` failed, among them
`TestRestartOfAllNodesToleratesOneLostDisk`. So it withdraws the promise that a group resumes after a power loss with one empty disk, which is within the fault model, to cover a part of two overlapping losses, which are not.
That is a choice between two promises, and no impossibility.

## Verdict of an independent reviewer (a model)

**Two copies on three nodes: proven. One copy and one empty disk: a trade-off** against resuming after a power loss with one empty disk.
**In a larger cluster, a narrower fix is left,** because the proof assumes that no other process or disk has seen the writes, and each node reports its commit indexes to the metadata leader.
That leader could keep each group's highest reported entry, and tell a starting replica whose log ends before it that it is stale; this would miss the writes since the last report, and cannot be a condition of an election without making shards depend on the metadata group.

That fix [is now built](reported-commits.md). The bug stays open on three nodes, and for the cases that the entry lists.
