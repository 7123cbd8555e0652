# Commands ignored SIGTERM while their output was full

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `get`, `scan` and `watch` still ran 20 s after the signal.

**Cause.** The signal only cancels a context, which a blocked write does not observe.

**Fix.** Standard output and error of every command fail a write that is still blocked 1 s after the signal.

**Test.** `TestSignalInterruptsACommandWhoseOutputIsFull`.
