# An acknowledged `Add` hid its key from a `SkipLocked` scan

**Found by** two independent testers (models), of the clients and of the core.

**How it showed.** Right after a commit of two shards, the scan of the key to which it had added was empty in 421 of 500 rounds.

**Cause.** A secondary keeps its lock until it applies the `Finalize`. The scan took the value of a put from that lock, and [waited](empty-scans.md) only for undecided locks. A decided add was in neither case.

**Fix.** The scan waits for a committed add in its snapshot, if the page is empty or the key precedes its last entry.

**Test.** `TestSkipLockedScanFindsTheEntryOfAnAcknowledgedAdd` failed before.

**Cost.** Such a scan waits for one replication round, and an early one is repeated.
