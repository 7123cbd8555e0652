# Deleting large values made one checkpoint take gigabytes

**Found by** an independent tester (a model) of the versioned store. One transaction deleted 6,000 uncached values of 1 MiB. A node with a limit of 256 MiB grew to 5.8 GiB
and panicked with `batch too large`.

**Cause.** A write to an uncached key is blind. A checkpoint that writes it back above the safe point copies the replaced value into its one batch, and no limit counted those copies.
A purge of tombstones was likewise limited by its key count alone, which allowed 512 MiB of long keys.

**Fix.** A checkpoint copies replaced values up to the size of its dirty items, or an eighth of the budget for versions if that is more. It defers the other items: they stay dirty
and are stored in the deferred blocks, so the replaced values stay under their data keys. Most then expire, and are never copied. A purge has the same limit plus 4 MiB. The format is unchanged.

In the first version of the fix, the deferred items still counted toward `IsFull`. The reproduction stayed within its memory bound, but the next write timed out after 3 s
while the checkpoints copied values. Such items now count only once they exceed an eighth of the node's budget.

The first limit was the checkpoint's whole estimated size. That includes the deleted values that were cached, and with the doubling of the batch's buffer, the node still peaked at about 350 MiB.

Writing the copies in separate batches was rejected. A crash between them leaves values under undo addresses that a replay may assign to other keys.

The reproduction now peaks at 193 MiB.

**Cost.** Under memory pressure and an old snapshot, several checkpoints do the work of one, and each writes the remaining deferred items again.

**Tests.** `TestCheckpointSizeIsIndependentOfReplacedValues` (a batch of 14 MB before the fix, with a budget of 256 KiB), `TestCheckpointSizeIsIndependentOfPurgedKeys`, `TestFewPostponedItemsStopNoWrites`.
