# `Repair` and `Migrate` of a consistent queue failed on a full disk

**Found by** the developers, by reasoning, and then in a test.

**How it showed.** Producers filled the disk before any worker had run. `Migrate`, and so `Repair`, returned `ErrDiskFull`, although the queue needed no change. Claims were not affected.

**Cause.** The first claim or `Migrate` stores the marker of the layout, which is a new key.

**Fix.** A queue without legacy counters needs no marker, so its refusal is no error. A later call stores it.
A migration or a repair that must add entries or counters still gets `ErrDiskFull`, like any write that adds data, and can be repeated after workers have freed space.

**Test.** `TestRepairOfAConsistentQueueNeedsNoDiskSpace`.
