# A single voter needs another `recover` after a restart or a pause (open, attempt undone)

**Found by** the simulator, and on real processes in the [last check of the previous release](check-after-the-last-fixes.md).

**How it shows.** A recovery leaves a group one voter. If that node restarts or pauses for 2 s before a second voter is promoted, the group has no leader. `status` advised
waiting for an election if a learner was recovering too.

## Why it cannot elect itself

In run 1, the voter V restarts on its current disk. In run 2, the group grows to V, Y and Z, commits more writes, and V returns to a copy or a memory snapshot from that moment, cut off from Y and Z. Run 2 has one rolled-back disk,
which the fault model allows. V's disk and messages are the same in both, so if it served in run 1, it would serve old values in run 2 and acknowledge writes that are lost.

| option | verdict |
| --- | --- |
| Ask the other nodes of V's map, or its learners. | There may be none. Otherwise they may have been cut off and replaced in run 2, and then answer as in run 1. |
| Never replace V's first learner without its consent. | A learner that dies keeps the group on one disk until another `recover`. |
| Ask the metadata group, as a reviewer (a model) proposed. | It can show that the group has not grown, but not that V still has the writes that it acknowledged alone. V would serve a copy from its time as the only voter, unless a marker survives. After the loss of two nodes of three, V is also the metadata group's only voter. |
| Trust V unless a marker shows a stale disk, as a cluster of one node does. | That turns this outage into that cluster's silent loss, and V could also fork a group that has grown. |
| Make an empty survivor a second voter. | Tried for copies of bounded size, and undone. It cannot help a sole survivor. |
| Trust V after a restart of under 2 s, if its restart marker has a recent boot time and matches its log. | See below. |

The others were compared by reasoning. `TestCopyOfTheOnlySurvivingNodeServesNothing` has the run that a witness would get wrong.

A marker with a time seems as good as a process that has kept running, but it is weaker. Let V be restored with its memory and a continuing clock, and restart before it hears from Y or Z.
The restored process would have lost its trust at their first message, which shows the lost time. The new one has a clock that no peer knows. It also elects itself in a new term, which can reach or exceed
theirs, so Y can follow it and take its own committed entries for lost state. Today that restart ends V's trust. The marker would also help no reboot, pause or longer restart, and
`TestDeadNodeReturnsAfterRecover` fails at a power loss, which erases it.

## The attempt that was undone

50d21681 added a voter without data to each group that would have one, up to 1 GiB per node. The group committed nothing until that voter had its copy, so it never acknowledged
a write on one disk, and the ordinary rule for two voters elected it after a restart. On real processes, a pause of 3 s directly after the command stopped the cluster without it, and not with it.

No shard reopens until all have committed, so every failure of a copy became an outage of the cluster. c0f5d89f and ec73a4d1 repaired some of those, and a tester found
[more, which were worse than this bug](bug-failed-copy-blocks-recover.md).

## What was fixed

`status` recognizes the single voter beside recovering learners, and prints the command with `--confirm-current`. `TestSingleVoterBesideARecoveringLearnerNeedsARecovery` failed before.

## What remains

A group with one surviving replica has one voter. For a sole survivor, the two runs above prove that it can either serve alone or resume by itself, but not both.
If the voter restarts during the command, the command waits until its timeout.

**Tests.** `TestOnlyVoterResumesAfterARestart`, `TestOnlySurvivingReplicaResumesAfterARestartBesideAnotherNode`, `TestGroupWithoutAnyReplicaResumesAfterARestart` and `TestRecoverBesideAnEmptyNodeOutlastsARestart`
are expected failures. `TestDeadNodeReturnsAfterRecover` tolerates a second `recover` for a single voter.

## Verdict of an independent reviewer (a model)

**A sole survivor: a trade-off.** The two runs hold, and the only way around them is to keep its shards closed until a second node has a copy, which would break the promise that one node serves after `recover`.
**The other cases have a fix left,** since the proof does not cover them: reopen each shard when its own copy ends, which needs no bound on size or time, and let the command register an empty node that has yet to join.
