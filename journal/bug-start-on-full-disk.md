# A start on a nearly full disk panicked

**Found by** an independent tester (a model) of disk faults. The last lines of the log were a stack trace of Pebble, without the cause. No data was lost.

**Cause.** `pebble.Open` started a compaction, failed to write its options file, and closed its file cache under that compaction. Separately, Pebble's fatal messages
lost their errno, and an error that the start returned got no advice for a full disk.

**Fix.** The scheduler grants no compaction until the engine is open. Fatal messages wrap their errors, and a failed start names the full disk.

**Tests.** `TestFailedOpenStartsNoCompaction`, `TestFatalErrorKeepsItsErrno`.
