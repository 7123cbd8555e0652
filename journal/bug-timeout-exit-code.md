# A timeout before the commit exited as a conflict

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `primakv txn` exited with 5 when `--timeout` ended before the commit started.

**Cause.** That error matches both `ErrTxnAborted` and the deadline, and the abort was tested first.

**Fix.** A deadline gives 4 unless the error also holds a conflict.

**Test.** `TestExitCodeOfAnErrorWithSeveralCauses`.
