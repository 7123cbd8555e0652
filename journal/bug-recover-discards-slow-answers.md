# `recover` never finished if a survivor's syncs took 0.6 s

**Found by** an independent tester (a model) of the fixes. The previous release has it too.

**Symptom.** Each run exited after 62 s with "no response within 2.5s", and the cluster stayed down.

**Cause.** A freeze flushes the engine, which takes about 5 syncs. The command repeated a step after 2.5 s and discarded the answer to the earlier copy. Each copy
flushed again, so none was in time.

**Fix.** The command still repeats a step after 2.5 s, in case it was lost, but accepts the answer to any copy until the step's deadline. That also covers the inspection,
the withdrawal, a takeover and nodes of the previous release, which an answer from memory on the node would not.

**What remains.** A step fails after 30 s, and may wait for two flushes. An independent tester (a model) of the fixes saw `recover` and its takeovers fail at one survivor's syncs of 3 and 4 s, and succeed at 2 s.
A rerun during a takeover advised adding that intact node to `--lost`. The suspected cause is that `handleFreeze` flushes again for each resent request.
`TestRecoverFinishesBesideSyncsOfFourSeconds` is an expected failure with the same error. In the simulator, 3 s still succeeds. The test covers neither the rerun nor its advice.

**Test.** `TestRecoverFinishesIfAFlushOutlastsTheResendOfAStep`, which failed before. The simulator can now delay an engine's flush.
