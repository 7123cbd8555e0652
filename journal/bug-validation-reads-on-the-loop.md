# A validation read uncached keys on the event loop

**Found by** an independent tester (a model), as a lead.

**How it showed.** In a test, one validation made 501 reads of the disk in a single callback. It takes a snapshot that is older than the latest evicted write, or than the checkpoint at a restart.

**Cause.** Only the ranges of a validation used preloads.

**Fix.** Uncached keys are preloaded too. They are checked after the locks, like the ranges, so a transaction that finishes during the preload is not missed.

**Not covered.** After a checkpoint has ended during a preload, the loop reads its first key again. Applying a prewrite still reads such keys where it runs, which on a leader is the loop.

**Test.** `TestValidationReadsUncachedKeysOutsideTheLoop` failed with `Should be zero, but was 501: reads of the disk on the loop`.
