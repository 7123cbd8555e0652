# `WaitAndClaim` returned `context.Canceled` at its deadline

- An independent tester (a model) saw it once, with a context that had only a deadline.
- Cause: `watchPartitions` cancels a context of its own to restart its watch. If the caller's context expired just then, `waitForJob` returned that internal error.
- Fix: it returns the error of the caller's context. There is no cost.
- Test: `TestWaitReportsADeadlineThatCoincidesWithARestartOfItsWatch`, which forces that order and failed before the fix.
