# One unreadable sector stopped a node at every start

**Found by** an independent tester (a model) of disk faults. With one sector of one table failing with EIO on each of three nodes, the nodes exited 74 to 81 times in 45 s and repaired nothing.

**Cause.** Only the scrub counted EIO as table damage. A read, a compaction or Pebble's statistics, which read each footer at every start, stopped the node.

**Fix.** The engine's file system returns a table's EIO as an error that Pebble takes for corruption, so every path reports it like a checksum mismatch, with the table's key range.
Such an error never becomes `ErrCorrupt`, which would move the store aside. It may be transient: see [bug-transient-read-error.md](bug-transient-read-error.md).
A node that an I/O error in another file stops now names the action.

**Tests.** `TestBadSectorIsDamageOfItsSpace`, `TestScrubFindsBadSector`, `TestReadErrorsAtOpenAreNotCorruption`.
