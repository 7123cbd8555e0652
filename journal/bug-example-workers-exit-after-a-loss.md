# The example workers exited at a recovery with data loss

**Found by** an independent tester (a model) of the clients.

**Symptom.** Each Python or Node.js worker that was ending an attempt during `recover --accept-data-loss` exited with `out_of_range`: 14 of 40 in three runs.

**Cause.** Claims and releases handled a lost outcome, but completions, retries and heartbeats did not.

**Fix.** They now read the job and its lease, and repeat the commit if both are unchanged, as after a full disk. Its conditions make a repetition safe. Otherwise they report the lease as lost.

**Test.** `TestExampleWorkersRepeatACompletionThatARecoveryHasLost`.
