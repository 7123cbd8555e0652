# Waits for delayed jobs retained memory for a minute

**Found by** an independent tester (a model) of the clients.

**How it showed.** Workers that waited on partitions with delayed jobs took nodes with a limit of 256 MiB to over 460 MiB.

**Cause.** Each watched range started a timer of up to a minute, which cannot be cancelled and held the range after its last watch.

**Fix.** A leader keeps its due checks in one ordered set, from which a dropped range is removed. Its timers refer to no range.

**Test.** `TestEndedWaitForDelayedEntryRetainsNoRange`.
