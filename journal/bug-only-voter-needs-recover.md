# A single voter needs another `recover` after a restart or a pause (open)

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
| Make an empty survivor a second voter. | It is safe. But no shard reopens until all have committed, so every such recovery would keep the whole cluster closed during a copy of the data. It cannot help a sole survivor. |
| Trust V after a restart of under 2 s, if its restart marker has a recent boot time and matches its log. | See below. |

These were compared by reasoning, and none was built.

A marker with a time seems as good as a process that has kept running, but it is weaker. Let V be restored with its memory and a continuing clock, and restart before it hears from Y or Z.
The restored process would have lost its trust at their first message, which shows the lost time. The new one has a clock that no peer knows. It also elects itself in a new term, which can reach or exceed
theirs, so Y can follow it and take its own committed entries for lost state. Today that restart ends V's trust. The marker would also help no reboot, pause or longer restart, and
`TestDeadNodeReturnsAfterRecover` fails at a power loss, which erases it.

## What was fixed

`status` recognizes the single voter beside recovering learners, and prints the command with `--confirm-current`. `TestSingleVoterBesideARecoveringLearnerNeedsARecovery` failed before.

**Tests.** `TestOnlyVoterResumesAfterARestart` is an expected failure. `TestDeadNodeReturnsAfterRecover` had silently run a second `recover` in this state, and now records it as the same known bug.
