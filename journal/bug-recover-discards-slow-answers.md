# `recover` never finished if a survivor's syncs took 0.6 s

**Found by** an independent tester (a model) of the fixes. The previous release has it too.

**Symptom.** Each run exited after 62 s with "no response within 2.5s", and the cluster stayed down.

**Cause.** A freeze flushes the engine, which takes about 5 syncs. The command repeated a step after 2.5 s and discarded the answer to the earlier copy. Each copy
flushed again, so none was in time.

**Fix.** The command still repeats a step after 2.5 s, in case it was lost, but accepts the answer to any copy until the step's deadline. That also covers the inspection,
the withdrawal, a takeover and nodes of the previous release, which an answer from memory on the node would not.

**Test.** `TestRecoverFinishesIfAFlushOutlastsTheResendOfAStep`, which failed before. The simulator can now delay an engine's flush.

## Syncs of 3 s

**Found by** an independent tester (a model) of that fix.

**Symptom.** `recover` and its takeovers failed at one survivor's syncs of 3 and 4 s. A rerun advised adding that intact node to `--lost`.

**Cause.** Each resent freeze started another flush, so the start waited for two, and a step failed after 30 s. An inspection got only 5 s, although a node that
stores a generation answers none, and its failure looked like that of a dead node.

**Fix.** A request that changes nothing in the node's identity waits for the running write. After the timeout of any step, the command asks for the node's report,
which needs no disk. A node that returns it gets another 90 s, and the error for it says that it runs.

**Not enough.** With only the first change and a longer inspection, the simulator passed, but a repeated command on real processes still failed its freeze at syncs of 4 s.

**Cost.** A hung disk keeps the other survivors frozen for 2 minutes instead of 30 s. Without any limit, they would stay frozen until the command's timeout.

**Tests.** `TestRecoverFinishesBesideSyncsOfFourSeconds`, `TestRepeatedRecoverWaitsForANodeThatStoresItsGeneration` and `TestRecoverAdvisesNoRetirementOfARunningNode` failed before.
`TestRecoverFinishesIfAFlushOutlastsTheTimeoutOfAStep` covers the extension. On real processes, the scenario ended with exit code 0 after 167 s at syncs of 3 s, and after 213 s at 4 s, in one run each.
