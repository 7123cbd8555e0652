# Writes that waited for one key stalled the batch reads of other keys

**Found by** an independent tester (a model) of the core. It was a regression of [the confirmation of reads](leader-rollback.md), of which [an earlier fix](bug-lock-waiters-refuse-reads-of-other-keys.md) covered only small reads.

**Symptom.** Beside 640 writes of 14 KiB in a wait queue, on nodes of 256 MiB, about 15 reads of 400 unrelated keys finished in 4 s. The previous release finished 337.

**Cause.** A read above 1 KiB waited for its confirmation in the budget that those writes had filled. It lost its body, and was repeated until they expired.

**Fix.** Such reads and validations have their own budget.

**Cost.** Up to 1/64 of `--memory-limit` more.

**Test.** `TestWritesInTheWaitQueueLeaveRoomForBatchReadsOfOtherKeys` failed before.
