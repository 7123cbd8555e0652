# Elections ignored the restart markers

**Found by** an independent reviewer (a model) of [the argument about two lost disks](bug-two-lost-disks.md), on three real processes.

**How it showed.** Node 1 lagged. Nodes 2 and 3 acknowledged a write, and returned on old copies, or one of them empty. All markers were intact, but the shard resumed, and `get` returned the old value.

**Cause.** Only `recover` read the marker. A replica that was provably stale voted like one that had merely restarted.

**Fix.** An untrusted replica whose log is behind its marker sets `is_disk_stale` in its messages. A quorum counts at most one voter that is stale or empty. Three details keep that from stopping a group within the fault model:

- A marker of an earlier generation does not count. Otherwise the same two nodes would block the election after `recover`.
- A leader can replace a follower's uncommitted entries with those of an earlier term. The marker is now lowered before that write, not after its sync.
- The report of a truncated log belongs to the node, and lasts until all its replicas are trusted, which one leaderless group can prevent forever. Elections therefore do not read it.
  The start that discovers the truncation sets each group's marker to the end of the generation, and each replica resets its own once it is trusted.

A suspected restore of the memory does not count, because a clock can cause one on all nodes at once.

**Limits.** The evidence ends with the marker, at a reboot. Replicas and candidates of the previous release neither send nor read the flag.
A marker recorded no vote. The first search of the model, with three voters and two campaigns, found two leaders of one term: one voter is wiped, and another forgets its vote and then catches up to its marker.
That has since been [fixed](bug-marker-forgets-a-stale-disk.md).

**Cost.** After a deliberate restore of two or more directories of a group on running machines, the group waits for `recover --accept-data-loss`.

**Tests.** `TestTwoLostDisksWithMarkersDoNotResumeWithoutTheirWrites`, `TestTwoTruncatedLogsWaitForARecovery` and `TestLastingReportOfATruncatedLogBlocksNoOtherGroup`.
`TestModelWithOverlappingStaleDisks` loses an entry without the rule, and `TestModelWithMarkers` finds no group that waits after one loss at a time.
`TestGroupServesAfterAllDisksWereRestored` expected the bug, and now expects a recovery first. The scripted elections drop the marker at a restore, so that they still reach the rules that they test.
