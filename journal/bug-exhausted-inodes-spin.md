# Without free inodes, a node spun and ignored SIGTERM

**Found by** an independent tester (a model) of storage.

**How it showed.** The node used a third of a CPU, reported itself healthy, did not stop, and hung silently at its next start.

**Cause.** Each failed write shrank the ballast, and the next measurement saw free blocks and grew it again. A write therefore never reached its sleep or the check for a stop.

**Fix.** The ballast does not grow while a write fails, and only the ballast then counts as free. The node logs the error of a write that waits.

**Test.** `TestWriteThatFailsBesideFreeBlocksReportsAFullDiskAndEndsAtAStop`.

**Cost.** Such a write releases the whole ballast to no avail. The ballast returns afterward.
