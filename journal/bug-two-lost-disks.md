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
