# The commit marker of an undone upgrade stops the next one (open)

**Found by** an independent tester (a model) of the commit marker.

**How it shows.** An upgrade from c4ec086 is undone by restoring all data directories under that release, which serves at once. If all nodes later stop, and start on the new release, no group has a leader,
and `recover` demands `--accept-data-loss`. Nothing is lost by that stop. A rolling upgrade clears the markers instead.

**Cause.** The markers name committed entries of the abandoned history, which the disks do lack. c4ec086 neither reports that loss nor lowers the markers.

**Why it stays,** by reasoning; no fix was built. Each candidate discards evidence of a real loss:

| ignore the marker if | run with the same disks and markers that then loses writes |
| --- | --- |
| the new release has never opened the directory | Two nodes of the upgraded cluster reboot on copies from before the upgrade. |
| the directory has committed another entry at the marker's index | The disk's history is the abandoned one: the cluster was restored to an earlier copy, was upgraded, and now returns on copies of that history. |

Only the order of the two histories tells these runs apart, and c4ec086 records it nowhere. File times and clocks do not survive every copy.

**Workaround.** Delete the markers with the restore, as the changelog says.

**Test.** `TestClusterStartsAfterARestoreUnderThePreviousRelease` is an expected failure, and checks the workaround.
