# `CompleteIf` of one claimed batch did not fit a transaction

**Found by** an independent tester (a model) of the clients, as a lead.

**How it showed.** `ClaimBatch` returned five jobs of almost 1 MiB, and a loop of `CompleteIf` over them failed with `ErrTooLarge`.

**Cause.** The expected value of a conditional write counts toward the 10 MiB, so each payload counts twice.

**Fix.** A batch ends before the job with which twice its size would exceed that limit.

**Test.** `TestBatchSize`, subtest "conditional ends".
