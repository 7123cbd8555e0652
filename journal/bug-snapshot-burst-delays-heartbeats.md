# A snapshot transfer sent a whole window at once

**Found by** running `TestSnapshotUsesItsLinkWithoutDelayingHeartbeats` on other seeds, with `-link-seeds`.

**How it showed.** 50 seeds passed. Of 250, two failed at 100 Mbit/s and 60 ms: `"80.26286ms" is not less than "70ms"`.

**Cause.** A window drains after 16 times its size in chunks. The last of those meet no queue, so the size grew, the condition became false again, and the almost empty window refilled in one burst.

**Fix.** A drain lasts until the window is empty. It has no measured cost.

**Wrong guess.** A slower refill after a complete drain changed nothing on the worse seed, and was removed.

**Test.** `TestDrainingSendWindowStaysClosedWhileItsSizeGrows`, which failed with `"4" is not less than or equal to "0": 29 chunks are in flight`.
