# `recover` counts a confirmed survivor whose log has lost its synced end (open)

**Found by** an independent tester (a model) of the fixes to `recover`.

**Symptom.** One node lags, one is lost, and the third reboots with a truncated last segment. The operator confirms it truthfully. `recover` reports no loss, and about 100 of 200 writes are gone.

**Cause.** Only a cluster's only node stores its durable end outside the segment. A replicated node takes the damage for a torn tail. Elections then treat it
as a possibly stale disk, but `--confirm-current` overrides that, and the operator cannot know.

**No fix has been tried.** The options, by reasoning:

| option | drawback |
| --- | --- |
| [The second sync](bug-truncated-only-log-after-power-loss.md) on every node | Two syncs in the path of every write. |
| Store the durable end in the background | Leaves a window. |
| Either, with the existing reaction of moving the store aside | Disks that ignore syncs would empty all nodes at one power loss. The node should instead keep its store, and remember that it has lost state. |

**Test.** `TestReplicatedNodeNoticesItsTruncatedLogAfterAReboot`, an expected failure.
