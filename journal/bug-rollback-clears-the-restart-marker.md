# A rollback cleared the restart marker

**Found by** reading, while shortening the commit marker. No release had the bug.

**Cause.** For splits, every marker had got 4,097 slots. Three things assumed a slot per existing group:

- 6de2e5db overwrites a marker with zeros unless its size is exactly that. It never truncates the file, so after a rollback each start until the
  next reboot lost the evidence of a stale data directory.
- The import of a marker of version 1 read 4,097 slots from a shorter file, and failed with a warning. Its test had derived the size of the old file from the new one.
- The marker in memory of a node without a runtime directory had no slot for the child of a split.

The commit marker was also rewritten and synced at 80 kB each second. It now ends with its last used slot: 340 bytes for 16 shards.

**Options.** Truncating the file at a clean stop misses a crash. A second file for the new slots needs a marker that is not one slice. Mapping
all slots of a short file raises SIGBUS at the first read beyond it.

**Fix.** The marker is anonymous memory for all slots, with the file mapped over its start. The finalization extends the file and maps it again at
the same address. Its cancellation undoes both.

**Tests.** `TestMarkerFileGetsTheSlotsForSplitsOnlyAtTheFinalization`, `TestSingleNodeRefusesStaleCopyAtItsUpgradeFromMarkerVersion1`, `TestCommitMarkerEndsWithItsLastUsedSlot`.
