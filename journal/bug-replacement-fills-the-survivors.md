# The replacement of a dead node filled the surviving disks

**Found by** an independent tester (a model) of the operator's tools, as a lead.

**Symptom.** Four nodes had disks that held three quarters of the shards above their reserve, but not all. `--replace-after` after the death of one, every survivor was below its reserve, and all shards refused new data.

**Cause.** Placement chose any target that was above its reserve before a round of up to 8 copies. The sender of a snapshot checks only that it fits.

**Fix.** A node reports the size of its files without the log. Placement takes the mean size of a shard replica from that, and chooses a target only if it stays above its reserve with all
its unfinished copies and a log at its limit. Drains and rebalancing follow the same rule, and `status` asks placement whether a drain is blocked.
The margin for the log is at most what the shard's fullest remaining member above its reserve has. The copy has priority only if that shard and all shards of the target already have a member below its reserve, and the target has fewer replicas than that member. So a full cluster can still rebuild a node of equal size.

**Failed attempt.** A copy first counted as finished once its leader reported the promotion. The target's last report could be older, so the next round still overshot. Now the target's own report decides.

The first rule also gave the copy priority whenever a member lacked the margin. It passed its tests, but on real nodes one survivor 9 MiB above its reserve let the others fill, and then itself.
With four disks of 400 MiB, 32 shards and 270 MB, that rule and the original one refused 20 of 20 writes after the death of a node. The fix refused none, also with 250 and 260 MB (one run each).

The second rule gave the copy priority whenever a member of its own shard was below its reserve. An independent tester (a model) of storage predicted from the code that this spreads:
the overfilled target limits its other shards, whose copies then have priority too. `TestSurvivorBelowItsReserveDoesNotLetTheOthersFill` failed with `node 2 has 16 replicas`.

The same tester then showed on real nodes that a light load suffices: the log takes a survivor below its reserve for seconds, and the copies of that moment stay. Hence the bound by the member's replica count.
`TestTwoSurvivorsBrieflyBelowTheirReserveDoNotLetTheThirdFill` failed without it.

**Cost.** The shards that fit nowhere keep two replicas until space or a node is added. The size was at first only [a mean](bug-large-shard-overfills-its-target.md).
Nodes of the previous release report no size, and without any size the old rule applies.

**Tests.** `TestReplacementLeavesEachSurvivorAboveItsReserve` failed with `node 1 has 16 replicas`. `TestStatusNamesADrainThatFitsNoDisk` fails without the rule too. `TestSurvivorJustAboveItsReserveDoesNotLetTheOthersFill` fails with the first rule. All simulate the disk sizes.
