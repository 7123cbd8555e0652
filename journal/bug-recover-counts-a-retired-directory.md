# `recover` on a retired directory reported no loss

**Found by** an independent tester (a model) of `recover`.

**How it showed.** A node had stored its retirement, and a supervisor started it again after the other nodes had failed. `status` reported an unfinished
recovery, and the advised command succeeded without the 20 writes since the retirement.

**Cause.** The retirement is stored as a promise without a run ID. Neither the plan nor `status` told it from a run's promise, and a directory that already
had a promise stored nothing.

**Fix.** The node always stores that promise, and no run has the ID 0. No replica of such a directory counts, whatever the operator confirms, and `status` names it.
A directory that has never learned of its retirement is [unproven](recover-verdict.md) after its restart.

**Test.** `TestRecoverCountsNoRetiredDirectory` got no error before the fix.

**Cost.** Reading a retired directory needs `--accept-data-loss`.
