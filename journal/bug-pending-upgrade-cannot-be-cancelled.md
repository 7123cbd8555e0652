# A pending upgrade could not be cancelled

**Found by** the design of [rolling upgrades](rolling-upgrades.md), as its limit.

**Symptom.** A node is rolled back just as `upgrade finalize` begins. The cluster serves, but the new version was still pending 10 minutes later, and the other nodes could not be rolled back.

**Cause.** They had recorded the version in `FORMAT`, and nothing lowered it.

**Fix.** Once a live node has lacked the pending version for 5 minutes, the metadata leader clears it. A node that stores that map lowers `FORMAT` first. No stored format changes before the version is active.

| hazard | guard |
| --- | --- |
| A delayed report of a raised directory completes a second attempt. | The leader counts only a report with a map version of the current attempt. That needs no attempt number, which the previous release would refuse as an unknown field. |
| A node reports, crashes, and then receives the map of the earlier cancellation. | While a version is pending, it reports only a map version that it has stored. |
| `recover` loses a completed finalization, which looks like a cancellation. | A node lowers nothing for the first map of a generation. The leader needs a report of every node, and first restores the version of any shard. |

**Why a delay.** The previous manual says that the finalization completes by itself once every node has the new binary. That still holds for an operator who does it at once.
Later, `upgrade finalize` must be repeated, which that manual also allows. An explicit cancellation would be a new command.

**Limits.** The fourth version does not cancel, so the 5 minutes count only while a node of this release leads the metadata group. A node keeps its raised `FORMAT` if it learns of the
cancellation through `recover`, or had crashed between raising `FORMAT` and storing the pending map (`TestCancellationLowersTheDirectoryVersionOfANodeThatHasNotStoredThePendingMap`, an expected failure).

**Tests.** `TestPendingUpgradeEndsAfterARollback` had been an expected failure, and now also checks the directories and a second finalization.
`TestSecondFinalizationIgnoresADelayedReportOfTheFirst` fails without the first guard. `TestOnlyACancellationLowersTheDirectoryVersion` covers the node's part of the third.
